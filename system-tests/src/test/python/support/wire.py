"""A minimal PostgreSQL protocol client, for tests that need the exact messages of a reply."""

import base64
import dataclasses
import functools
import hashlib
import hmac
import os
import socket
import struct

from support.cluster import PASSWORD

PROTOCOL_VERSION = 196608
CANCEL_REQUEST_CODE = 80877102
SASL_START, SASL_CONTINUE = 10, 11


@dataclasses.dataclass
class Reply:
    tags: list = dataclasses.field(default_factory=list)
    rows: list = dataclasses.field(default_factory=list)
    sql_state: str | None = None
    message: str = ""
    detail: str = ""
    is_closed: bool = False


def encode_message(message_type, body=b""):
    return message_type + struct.pack("!i", len(body) + 4) + body


class WireConnection:
    """Unlike libpq, it keeps the SQLSTATE of a FATAL error, as pgjdbc and node-postgres do."""

    def __init__(self, port, user="lazyrep", timeout_seconds=60):
        self.port = port
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        parameters = f"user\0{user}\0database\0lazyrep\0\0".encode()
        self.socket.sendall(encode_message(b"", struct.pack("!i", PROTOCOL_VERSION) + parameters))
        client_first = b"n=,r=" + base64.b64encode(os.urandom(18))
        message_type = None
        while message_type != b"Z":
            message_type, body = self.read_message()
            code = int.from_bytes(body[:4], "big")
            if message_type == b"R" and code == SASL_START:
                response = b"SCRAM-SHA-256\0" + struct.pack("!i", len(client_first) + 3) + b"n,," + client_first
                self.socket.sendall(encode_message(b"p", response))
            elif message_type == b"R" and code == SASL_CONTINUE:
                self.socket.sendall(encode_message(b"p", compute_scram_response(client_first, body[4:])))
            elif message_type == b"K":
                self.process_id, self.cancel_key = code, body
            elif message_type == b"E":
                raise ConnectionError(body.decode(errors="replace"))

    def read_message(self):
        header = self.reader.read(5)
        if len(header) < 5:
            raise ConnectionError("the server closed the connection")
        return header[:1], self.reader.read(int.from_bytes(header[1:], "big") - 4)

    def send_query(self, sql):
        self.socket.sendall(encode_message(b"Q", sql.encode() + b"\0"))

    def read_reply(self):
        """Reads up to ReadyForQuery or the end of the stream. The Reply has the first error."""
        reply = Reply()
        while True:
            try:
                message_type, body = self.read_message()
            except ConnectionError:
                reply.is_closed = True
                return reply
            if message_type == b"Z":
                return reply
            if message_type == b"C":
                reply.tags.append(body[:-1].decode())
            elif message_type == b"D":
                reply.rows.append(decode_row(body))
            elif message_type == b"E" and reply.sql_state is None:
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0") if field}
                reply.sql_state, reply.message, reply.detail = fields[b"C"], fields[b"M"], fields.get(b"D", "")

    def run_query(self, sql):
        try:
            self.send_query(sql)
        except ConnectionError:
            return Reply(is_closed=True)
        return self.read_reply()

    def execute(self, sql):
        """Returns the rows of `sql`, which must succeed."""
        reply = self.run_query(sql)
        if reply.sql_state or reply.is_closed:
            raise RuntimeError(f"{sql} failed: {reply}")
        return reply.rows

    def send_cancel_request(self, port=None):
        """Returns once the server has closed the cancel connection, as libpq's PQcancel does."""
        with socket.create_connection(("127.0.0.1", port or self.port), 10) as connection:
            connection.sendall(encode_message(b"", struct.pack("!i", CANCEL_REQUEST_CODE) + self.cancel_key))
            connection.recv(1)

    def close(self):
        self.reader.close()
        self.socket.close()


@functools.cache
def derive_client_key(salt, iteration_count):
    salted_password = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), base64.b64decode(salt), iteration_count)
    return hmac.digest(salted_password, b"Client Key", "sha256")


def compute_scram_response(client_first, server_first):
    fields = dict(field.split(b"=", 1) for field in server_first.split(b","))
    client_key = derive_client_key(fields[b"s"], int(fields[b"i"]))
    client_final = b"c=biws,r=" + fields[b"r"]
    signature = hmac.digest(hashlib.sha256(client_key).digest(),
                            b",".join([client_first, server_first, client_final]), "sha256")
    return client_final + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(client_key, signature)))


def decode_row(body):
    values, offset = [], 2
    while offset < len(body):
        length = struct.unpack_from("!i", body, offset)[0]
        offset += 4
        values.append(None if length < 0 else body[offset:offset + length].decode())
        offset += max(length, 0)
    return tuple(values)
