"""Messages that `sdk/python/check` generates from the gRPC definition."""
