"""Builds the package for pip (PEP 517 and 660).

setuptools would do this too, but pip would have to download it, and test machines are often
offline. The package is a few files of pure Python, so its wheel is only a zip of them.
"""

import base64
import hashlib
import io
import tarfile
import zipfile
from pathlib import Path

VERSION = "4.1"
NAME = f"cutcheck-{VERSION}"
HERE = Path(__file__).resolve().parent
METADATA = f"""\
Metadata-Version: 2.1
Name: cutcheck
Version: {VERSION}
Summary: Write cutcheck logs, assert queries in pytest, and talk to a cutcheck cluster.
License: Apache-2.0
Classifier: Framework :: Pytest
Requires-Python: >=3.9
""".encode()
DIST_INFO = {
    "METADATA": METADATA,
    "WHEEL": b"Wheel-Version: 1.0\nGenerator: cutcheck\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    "entry_points.txt": b"[pytest11]\ncutcheck = cutcheck.pytest_plugin\n",
}


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    return _write_wheel(wheel_directory, _read("cutcheck/*.py"))


def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    return _write_wheel(wheel_directory, {"cutcheck.pth": bytes(HERE)})


def build_sdist(sdist_directory, config_settings=None):
    files = {**_read("cutcheck/*.py"), **_read("*.py"), **_read("*.toml"), "PKG-INFO": METADATA}
    with tarfile.open(Path(sdist_directory, f"{NAME}.tar.gz"), "w:gz") as tar:
        for path, content in files.items():
            entry = tarfile.TarInfo(f"{NAME}/{path}")
            entry.size = len(content)
            tar.addfile(entry, io.BytesIO(content))
    return f"{NAME}.tar.gz"


def _read(pattern):
    return {file.relative_to(HERE).as_posix(): file.read_bytes() for file in sorted(HERE.glob(pattern))}


def _write_wheel(folder, files):
    files.update({f"{NAME}.dist-info/{name}": content for name, content in DIST_INFO.items()})
    wheel_name, record = f"{NAME}-py3-none-any.whl", f"{NAME}.dist-info/RECORD"
    rows = []
    with zipfile.ZipFile(Path(folder, wheel_name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for path, content in files.items():
            wheel.writestr(path, content)
            digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=")
            rows.append(f"{path},sha256={digest.decode()},{len(content)}\n")
        wheel.writestr(record, "".join(rows) + f"{record},,\n")
    return wheel_name
