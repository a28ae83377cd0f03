"""Where a cluster is, and the credentials for it. The client and the feed's reader take the same."""

import os
import re
import socket
import ssl
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

LOCAL_ENDPOINT = "http://127.0.0.1:7400"

_HANDSHAKE_LIMIT_S = 1.0


class Settings:
    """What is not given is read from the environment. A setting that could never work raises `ValueError`."""

    def __init__(
        self, endpoints: str | Sequence[str] | None, token: str | None, ca: str | os.PathLike[str] | None
    ) -> None:
        if endpoints is None:
            endpoints = os.environ.get("TOLLGATE_ENDPOINTS", LOCAL_ENDPOINT)
        self.endpoints = endpoints.split(",") if isinstance(endpoints, str) else list(endpoints)
        """As they were given, with any zones."""
        if not self.endpoints or not all(map(_is_endpoint, self.endpoints)):
            raise ValueError(
                f"expected endpoints like http://host:port or https://host:port, not {endpoints}"
            )

        if token is None:
            path = os.environ.get("TOLLGATE_TOKEN_FILE")
            token = Path(path).read_text() if path else os.environ.get("TOLLGATE_TOKEN", "")
        self.token = token.strip()
        if not re.fullmatch("[!-~]*", self.token):
            raise ValueError("a token holds only visible ASCII characters")

        self.ca = os.fspath(ca) if ca else os.environ.get("TOLLGATE_CA")
        try:
            self.tls = ssl.create_default_context(cafile=self.ca)
        except ssl.SSLError as error:
            raise ValueError(f"{self.ca} holds no PEM certificate") from error

    def lasting_fault(self, url: str) -> str | None:
        """Why no connection to this endpoint can succeed, if a TLS handshake with it shows that."""
        wants_tls, (host, port) = url.startswith("https:"), host_and_port(url)
        fault = None
        try:
            with socket.create_connection((host, port), _HANDSHAKE_LIMIT_S) as connection:
                self.tls.wrap_socket(connection, server_hostname=host).close()
        except ssl.SSLCertVerificationError as error:
            fault = (
                f"invalid certificate: {error.verify_message}; check the host's name, and `ca` or TOLLGATE_CA"
            )
        except OSError as error:
            # OpenSSL 3.2 renamed the reason.
            has_no_tls = getattr(error, "reason", None) in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE")
            return "it has no TLS, so write http://" if wants_tls and has_no_tls else None
        return fault if wants_tls else "it has TLS, so write https://"


def url_of(endpoint: str) -> str:
    """Without its zone, and with no slash at the end."""
    return endpoint.partition("#")[0].strip().rstrip("/")


def host_and_port(url: str) -> tuple[str, int]:
    parts = urlsplit(url)
    return parts.hostname or "", parts.port or (443 if parts.scheme == "https" else 80)


def _is_endpoint(endpoint: str) -> bool:
    url = url_of(endpoint)
    return url.startswith(("http://", "https://")) and bool(host_and_port(url)[0])
