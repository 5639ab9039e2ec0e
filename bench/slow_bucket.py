"""MinIO, which must be on the PATH, behind a link that delays each request."""
import asyncio
import contextlib
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

KEY = "benchmark"


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while chunk := await reader.read(1 << 20):
            loop.call_later(delay_seconds, writer.write, chunk)
    loop.call_later(delay_seconds, writer.close)


async def _link(port: int, delay_seconds: float) -> None:
    async def connect(from_node: asyncio.StreamReader, to_node: asyncio.StreamWriter) -> None:
        from_bucket, to_bucket = await asyncio.open_connection("127.0.0.1", port + 1)
        await asyncio.gather(_copy(from_node, to_bucket, delay_seconds), _copy(from_bucket, to_node, 0))

    await (await asyncio.start_server(connect, "127.0.0.1", port)).serve_forever()


@contextlib.contextmanager
def slow_bucket(folder: Path, port: int, delay_seconds: float) -> Iterator[str]:
    """Yields the nodes' flags, and puts their credentials into the environment. Uses the next port too."""
    (folder / "data/store").mkdir(parents=True, exist_ok=True)
    os.environ.update(AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=KEY, AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true",
                      MINIO_ROOT_USER=KEY, MINIO_ROOT_PASSWORD=KEY, MINIO_BROWSER="off", MINIO_UPDATE="off")
    threading.Thread(target=asyncio.run, args=(_link(port, delay_seconds),), daemon=True).start()
    command = ["minio", "server", "--quiet", f"--address=127.0.0.1:{port + 1}", f"--certs-dir={folder}/certs", f"{folder}/data"]
    with subprocess.Popen(command) as server:
        try:
            yield f"--store s3://store/farm --store-endpoint http://127.0.0.1:{port}"
        finally:
            server.kill()
