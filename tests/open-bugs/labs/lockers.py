"""On top of secure.py: `UseLocker`, over gRPC."""

import grpc

from labs.secure import *

READ, APPEND = 3, 4


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def locker(c, n, token):
    """A connection of its own to a node. Gives a function that begins a call, and returns its future."""
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", -1)]
    channel = grpc.secure_channel(
        f"127.0.0.1:{c.port + n}",
        grpc.ssl_channel_credentials(open(c.admin + "/ca.pem", "rb").read()),
        options,
    )
    service = re.search(
        r"service (\w+) {[^}]*UseLocker",
        open(SRC + "/crates/protocol/proto/tollgate/v1/tollgate.proto").read(),
    )[1]
    method = channel.unary_unary(f"/tollgate.v1.{service}/UseLocker", response_deserializer=len)
    return lambda action, value=b"": method.future(
        bytes([8, action, 26]) + varint(len(value)) + value,
        metadata=[("authorization", "Bearer " + token)],
        timeout=60,
    )


def outcome(future):
    return future.exception().code().name if future.exception() else "OK"
