"""A stand-in for the next version: this program with one more format level, at which the rows of runs and checks have another form."""
import os
import re
import shutil
import struct
import subprocess
import sys
from pathlib import Path

CLUSTER = Path(__file__).resolve().parent.parent / "cluster"

# A row of the new form is this mark and then its JSON, which the present version can't parse.
MARK = "#next-form#"
CHANGES = {
    ("common", "FormatLevel"): (r"(int NEWEST = \d+);", r"\1 + 1;"),
    ("catalog", "CatalogCodec"): (
        r"( T read\(byte\[\] json, Class<T> type\) \{)",
        rf"""\1
        if (json[0] == '{MARK[0]}') {{
          json = java.util.Arrays.copyOfRange(json, {len(MARK)}, json.length);
        }}""",
    ),
    ("catalog", "Table"): (
        r"(void put\(Transaction tx, V value, Object\.\.\. key\) \{)",
        rf"""\1
        if (type.getSimpleName().matches("RunRow|CheckRow")
            && io.cutcheck.cluster.catalog.cluster.HistoryTable.level(tx) == io.cutcheck.cluster.common.FormatLevel.NEWEST) {{
          byte[] json = CatalogCodec.write(value);
          tx.write(key(key), java.nio.ByteBuffer.allocate({len(MARK)} + json.length).put("{MARK}".getBytes()).put(json).array());
          return;
        }}""",
    ),
}

FRAME, SNAPSHOT_HEADER = struct.Struct(">i4x"), struct.Struct(">52xi")


def build(cutcheck: Path, folder: Path) -> Path:
    """Returns its launcher."""
    jar, jdk = (Path(subprocess.check_output([cutcheck], env={**os.environ, "CUTCHECK_PRINT": what}, text=True).strip()) for what in ("jar", "jdk"))
    (folder / "lib").mkdir(parents=True)
    for user in CLUSTER.glob("*/src/main/**/*.java"):
        if "FormatLevel.NEWEST" in user.read_text():  # The compiler has copied the constant into its class.
            shutil.copy(user, folder)
    for (module, name), (pattern, replacement) in CHANGES.items():
        source, matches = re.subn(pattern, replacement, (CLUSTER / f"{module}/src/main/java/io/cutcheck/cluster/{module}/{name}.java").read_text())
        if matches != 1:
            sys.exit(f"{name}.java has changed; adapt {__file__}")
        (folder / f"{name}.java").write_text(source)
    shutil.copy(cutcheck, folder / "cutcheck")
    shutil.copy(jar, folder / "lib/cutcheck.jar")
    subprocess.run([jdk / "bin/javac", "-proc:none", "-cp", jar, "-d", folder / "classes", *folder.glob("*.java")], check=True)
    subprocess.run([jdk / "bin/jar", "uf", folder / "lib/cutcheck.jar", "-C", folder / "classes", "."], check=True)
    return folder / "cutcheck"


def formats_in(backup: bytes) -> dict[str, int]:
    """The level of a backup, and how many of its rows have the new form."""
    content, at = bytearray(), 0
    while length := FRAME.unpack_from(backup, at)[0]:
        content += backup[at + FRAME.size : (at := at + FRAME.size + length)]
    rows = subprocess.check_output(["zstd", "-dc"], input=content[SNAPSHOT_HEADER.size :])
    return dict(level=SNAPSHOT_HEADER.unpack_from(content)[0], new_rows=rows.count(MARK.encode()))
