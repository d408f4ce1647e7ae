"""Frontend messages as bytes, and a client that returns the replies as text."""

import os
import socket
import struct

from support.wire import decode_row, encode_message

SYNC = encode_message(b"S")
FLUSH = encode_message(b"H")
COPY_DONE = encode_message(b"c")
COPY_FAIL = encode_message(b"f", b"failed by the client\0")
TERMINATE = encode_message(b"X")
# The SQLSTATE, the position, and the names of the table, the column and the constraint.
COMPARED_ERROR_FIELDS = b"CPtcn"


def encode_query(sql):
    return encode_message(b"Q", f"{sql}\0".encode())


def encode_parse(sql, statement=""):
    return encode_message(b"P", f"{statement}\0{sql}\0\0\0".encode())


def encode_bind(statement="", portal="", values=(), is_result_binary=False):
    parameters = b"".join(struct.pack("!i", len(value)) + value.encode() for value in values)
    return encode_message(b"B", f"{portal}\0{statement}\0".encode() + struct.pack("!hh", 0, len(values)) + parameters
                          + struct.pack("!hh", 1, is_result_binary))


def encode_execute(portal="", max_rows=0):
    return encode_message(b"E", f"{portal}\0".encode() + struct.pack("!i", max_rows))


def encode_describe(target, name=""):
    return encode_message(b"D", f"{target}{name}\0".encode())


def encode_close(target, name=""):
    return encode_message(b"C", f"{target}{name}\0".encode())


def encode_copy_data(text):
    return encode_message(b"d", text.encode())


def encode_executions(*statements):
    """Parse, Bind and Execute for each statement, without a Sync."""
    return b"".join(encode_parse(sql) + encode_bind() + encode_execute() for sql in statements)


class MessageClient:
    """Takes over the socket of an authenticated psycopg2 connection, so that closing sends no Terminate."""

    def __init__(self, connection, timeout_seconds=60):
        self.socket = socket.socket(fileno=os.dup(connection.fileno()))
        with open(os.devnull, "wb") as null_device:
            os.dup2(null_device.fileno(), connection.fileno())
        connection.close()
        self.socket.settimeout(timeout_seconds)
        self.reader = self.socket.makefile("rb")

    def exchange(self, messages, awaited_types="Z"):
        """Sends `messages`, and returns the replies until one of each of `awaited_types` has arrived, in order."""
        self.socket.sendall(messages)
        replies = []
        for awaited_type in awaited_types:
            replies.append(self.read_reply())
            while replies[-1][0] != awaited_type:
                replies.append(self.read_reply())
        return replies

    def read_reply(self):
        header = self.reader.read(5)
        if len(header) < 5:
            raise ConnectionError("the server closed the connection")
        return format_reply(chr(header[0]), self.reader.read(int.from_bytes(header[1:], "big") - 4))

    def close(self, sends_reset=False):
        if sends_reset:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.reader.close()
        self.socket.close()


def format_reply(reply_type, body):
    """Omits what differs between servers: object ids, process ids and the wording of errors."""
    if reply_type in "EN":
        values = [field[1:].decode() for field in body.split(b"\0") if field and field[0] in COMPARED_ERROR_FIELDS]
    elif reply_type == "D":
        values = map(str, decode_row(body))
    elif reply_type in "TGH":
        values = []
    else:
        values = body[4 if reply_type == "A" else 0:].decode("latin-1").rstrip("\0").split("\0")
    return " ".join([reply_type, *values]).strip()
