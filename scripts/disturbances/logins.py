"""Opens thousands of client connections at once.

pgjdbc spends about 4 ms of CPU on each login, which real applications do on machines of their own. This client derives its
SCRAM key once, and sends the same messages.
"""

import asyncio
import base64
import os
import resource
import struct
import time

from support.wire import PROTOCOL_VERSION, compute_scram_response, encode_message

STARTUP_PARAMETERS = b"user\0lazyrep\0database\0lazyrep\0client_encoding\0UTF8\0DateStyle\0ISO\0TimeZone\0UTC\0\0"
TIMEOUT_SECONDS = 15


async def open_session(port, index):
    """Logs in, sets the application name and reads one seat. Returns the writer and the time of the last reply."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)

    async def send_request(request_type, body, response_type):
        writer.write(encode_message(request_type, body))
        while True:
            message_type, length = struct.unpack("!ci", await reader.readexactly(5))
            body = await reader.readexactly(length - 4)
            if message_type == b"E":
                raise ConnectionError(body.decode(errors="replace"))
            if message_type == response_type:
                return body

    await send_request(b"", struct.pack("!i", PROTOCOL_VERSION) + STARTUP_PARAMETERS, b"R")
    client_first = b"n=,r=" + base64.b64encode(os.urandom(18))
    server_first = await send_request(
        b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(client_first) + 3) + b"n,," + client_first, b"R")
    await send_request(b"p", compute_scram_response(client_first, server_first[4:]), b"Z")
    await send_request(b"Q", b"SET application_name = 'PostgreSQL JDBC Driver'\0", b"Z")
    await send_request(b"Q", b"SELECT status FROM seats WHERE event_id = 1 AND section_id = 1 AND seat_no = %d\0"
                       % (1 + index % 100), b"Z")
    return writer, time.monotonic()


async def open_sessions(ports, count, hold_seconds):
    start_time = time.monotonic()
    results = await asyncio.gather(
        *(asyncio.wait_for(open_session(ports[index % len(ports)], index), TIMEOUT_SECONDS) for index in range(count)),
        return_exceptions=True)
    sessions = [result for result in results if not isinstance(result, BaseException)]
    await asyncio.sleep(start_time + hold_seconds - time.monotonic())
    for writer, _ in sessions:
        writer.close()
    return count - len(sessions), max((end_time - start_time for _, end_time in sessions), default=0)


def open_connections(ports, count, hold_seconds):
    """Keeps `count` connections open until `hold_seconds` have passed. Returns how many failed, and the seconds until the
    last of the others had its first result."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return asyncio.run(open_sessions(ports, count, hold_seconds))
