"""Connections from somebody who has no key of genesis. They go to loopback only."""

import base64
import json
import os
import socket
import ssl
import subprocess

ED25519 = bytes.fromhex("300506032b6570")
WAYS = ("own certificate", "no certificate", "nested certificate", "noise", "silence")
PATIENCE_SECONDS = 3
# By then a node has ended any handshake that it has not accepted.
HANDSHAKE_SECONDS = 20


def der(tag, *parts):
    body = b"".join(parts)
    size = (len(body).bit_length() + 7) // 8
    return bytes([tag]) + (bytes([len(body)]) if len(body) < 128 else bytes([0x80 + size]) + len(body).to_bytes(size, "big")) + body


class Stranger:
    def __init__(self, folder, genesis_file):
        genesis = json.loads(genesis_file.read_text())
        self.folder, self.protocol = folder, f"granary/2.2/{genesis['network']}"
        folder.mkdir()
        for command in ("req -x509 -newkey ed25519 -nodes -subj /CN=stranger -keyout own.key -out own.crt",
                        "ecparam -name prime256v1 -genkey -noout -out nested.key", "pkey -in nested.key -pubout -outform DER -out nested.der"):
            subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)

    def nested_certificate(self):
        """Its 22,500 nested sequences take a parser quadratic time. Each is different, since Java remembers what it has parsed."""
        name = der(0x30, der(0x31, der(0x30, bytes.fromhex("0603550403"), der(12, b"a"))))
        policies = der(0x30, bytes.fromhex("0603551d20"), der(4, b"\x30\x80" * 22_500 + b"\x05\x00" + b"\0\0" * 22_500))
        body = der(0x30, bytes.fromhex("a003020102020101"), ED25519, name, der(0x30, der(0x17, b"700101000000Z"), der(0x18, b"99991231235959Z")),
                   name, (self.folder / "nested.der").read_bytes(), der(0xa3, der(0x30, policies)))
        path = self.folder / f"{os.urandom(8).hex()}.crt"
        certificate = der(0x30, body, ED25519, der(3, b"\0" + os.urandom(64)))
        path.write_text(f"-----BEGIN CERTIFICATE-----\n{base64.encodebytes(certificate).decode()}-----END CERTIFICATE-----\n")
        return path

    def call(self, port, way):
        """Says how the call ended. In TLS 1.3 a caller learns of its refusal only when it first reads."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_ciphers("ALL:@SECLEVEL=0")
        context.set_alpn_protocols([self.protocol])
        if way == "own certificate":
            context.load_cert_chain(self.folder / "own.crt", self.folder / "own.key")
        elif way == "nested certificate":
            context.load_cert_chain(path := self.nested_certificate(), self.folder / "nested.key")
            path.unlink()
        try:
            with socket.create_connection(("127.0.0.1", port), PATIENCE_SECONDS) as link:
                if way.endswith("certificate"):
                    with context.wrap_socket(link) as secured:
                        secured.settimeout(HANDSHAKE_SECONDS)
                        try:
                            return "accepted" if secured.recv(1) else "refused"
                        except TimeoutError:
                            return "left open"
                link.sendall(os.urandom(50_000 * (way == "noise")))
                link.recv(1)
        except TimeoutError:
            return "unanswered"
        except OSError:
            pass
        return "refused"
