"""A certificate for all of a cluster's addresses, which only its own clients trust."""

import subprocess
from pathlib import Path


class Certificate:
    def __init__(self, folder: Path, network: str) -> None:
        self.file, key = folder / "fullchain.pem", folder / "privkey.pem"
        self.flags = [f"--tls-certificate={self.file}", f"--tls-key={key}"]
        names = ",".join(f"IP:{network}.{host}" for host in range(1, 255))
        command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=checker"]
        command += ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
        command += ["-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE"]
        subprocess.run(
            [*command, "-keyout", key, "-out", self.file], check=True, capture_output=True
        )
