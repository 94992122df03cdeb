"""TCP proxies on loopback that delay, corrupt or block the traffic of a test's own workers."""

import contextlib
import socket
import struct
import threading
from collections.abc import Callable
from dataclasses import dataclass

FRAME_PREFIX = struct.Struct("<4sII12x")  # See src/net/peer/frame.cc.
# Field numbers of Message in proto/protocol.proto.
EPOCH = 2
STEP_INDEX = 4
POLL = 6
REPORT = 14
START = 15
PARTIAL = 16
RELAY_TARGETS = 18
STEAL_REQUEST = 19
STEAL_REPLY = 20
LOOKUP_REPORT = 40
NEXT_ROUND = 41
HISTORY_CHECKSUM = 97
RELEASE = 100
ROUND = 120
# Pseudo-fields of the frames in src/worker/exchange/exchange_header.cc.
EXCHANGE_PREFIX = b"\0X"
EXCHANGE_METHOD = 98
EXCHANGE_KIND = 99
EXCHANGE_REQUEST = 0
EXCHANGE_REPLY = 1


def read_varint(stream):
    value = shift = 0
    while (byte := next(stream)) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def read_bytes(stream, size):
    return bytes(next(stream) for _ in range(size))


def parse_exchange_header(stream):
    kind = next(stream)
    read_bytes(stream, read_varint(stream))
    epoch = read_varint(stream)
    step_index, *_ = struct.unpack("<IQQ", read_bytes(stream, 20))
    read_varint(stream)
    method = read_bytes(stream, read_varint(stream)).decode()
    return {EPOCH: epoch, STEP_INDEX: step_index, EXCHANGE_METHOD: method, EXCHANGE_KIND: kind}


@dataclass
class Frame:
    sender: str  # The API addresses of the two workers.
    receiver: str
    prefix: bytearray
    header: bytearray
    payload: bytearray
    send_bytes: Callable  # Writes to the frame's connection.

    def defer(self):
        """Lets later frames pass this one. Returns a function that delivers it."""
        content = self.prefix + self.header + self.payload
        for part in (self.prefix, self.header, self.payload):
            part.clear()
        return lambda: self.send_bytes(content)

    def is_exchange(self, kind, method):
        """`method` is a part of the method's name."""
        fields = self.parse_header()
        return fields.get(EXCHANGE_KIND) == kind and method in fields[EXCHANGE_METHOD]

    def parse_header(self):
        """Returns the protobuf fields by number. The value of a length-delimited field is its length."""
        if self.header.startswith(EXCHANGE_PREFIX):
            return parse_exchange_header(iter(self.header[len(EXCHANGE_PREFIX) :]))
        fields = {}
        stream = iter(self.header)
        with contextlib.suppress(StopIteration):
            while True:
                field_number, wire_type = divmod(read_varint(stream), 8)
                value = read_bytes(stream, 8) if wire_type == 1 else read_varint(stream)
                if wire_type == 2:
                    read_bytes(stream, value)
                fields[field_number] = value
        return fields

    def get_body_field(self):
        return max(self.parse_header().keys() - {HISTORY_CHECKSUM, RELEASE, ROUND}, default=None)

    def get_epoch(self):
        return self.parse_header().get(EPOCH, 0)

    def get_step_index(self):
        return self.parse_header().get(STEP_INDEX, 0)


def read_frames(source):
    with source.makefile("rb") as stream:
        while len(prefix := stream.read(FRAME_PREFIX.size)) == FRAME_PREFIX.size:
            _, header_size, payload_size = FRAME_PREFIX.unpack(prefix)
            header, payload = stream.read(header_size), stream.read(payload_size)
            if len(header) + len(payload) == header_size + payload_size:
                yield bytearray(prefix), bytearray(header), bytearray(payload)


def forward_bytes(source, destination):
    while data := source.recv(1 << 16):
        destination.sendall(data)


def forward_frames(receiver, intercept_frame, source, destination):
    """Passes each frame after the hello to `intercept_frame`, which may block, change it, or raise OSError."""
    sender = None
    lock = threading.Lock()

    def send_bytes(content):
        with lock:
            destination.sendall(content)

    for prefix, header, payload in read_frames(source):
        if sender:
            intercept_frame(Frame(sender, receiver, prefix, header, payload, send_bytes))
        else:
            hello = iter(header[8:])  # The sender's address follows its incarnation.
            sender = read_bytes(hello, read_varint(hello)).decode()
        send_bytes(prefix + header + payload)


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def forward_until_closed(forward, source, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        forward(source, destination)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_proxy(address, target_address, forward_requests=forward_bytes, forward_responses=forward_bytes):
    """Accepts connections at `address` within the context. Each lasts until one of its ends closes it."""

    def serve_connection(client):
        with client, contextlib.suppress(OSError), socket.create_connection(target_address) as server:
            thread = start_thread(forward_until_closed, forward_responses, server, client)
            forward_until_closed(forward_requests, client, server)
            thread.join()

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                start_thread(serve_connection, listener.accept()[0])

    with socket.create_server(address) as listener:
        thread = start_thread(accept_connections)
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            thread.join()
