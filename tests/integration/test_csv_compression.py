"""Every valid layout of a compressed CSV file gives the clean file's policy."""

import struct

import pyarrow as pa
import pytest
from test_csv_formats import clean_policy, format_csv, write_csv_job  # noqa: F401

CODECS = {"gz": "gzip", "bz2": "bz2", "zst": "zstd", "lz4": "lz4", "br": "brotli"}
# Several times the decompressor's output buffer.
CONTENT = format_csv().replace("called twice", "called twice " * 25).encode()


def write_compressed_job(directory, extension, content):
    job_path = write_csv_job(directory, {})
    (directory / "data").mkdir()
    (directory / f"data/a.csv.{extension}").write_bytes(content)
    return job_path


def compress_stream(content, extension):
    output = pa.BufferOutputStream()
    with pa.CompressedOutputStream(output, CODECS[extension]) as stream:
        stream.write(content)
    return output.getvalue().to_pybytes()


def compress_hadoop_lz4(content, block_size, chunk_size):
    output = b""
    for block_offset in range(0, len(content), block_size):
        block = content[block_offset : block_offset + block_size]
        output += struct.pack(">I", len(block))
        for offset in range(0, len(block), chunk_size):
            chunk = pa.compress(block[offset : offset + chunk_size], "lz4_raw", asbytes=True)
            output += struct.pack(">I", len(chunk)) + chunk
    return output


@pytest.mark.parametrize("extension", CODECS)
def test_reads_concatenated_streams_among_empty_ones(cluster, clean_policy, tmp_path, extension):  # noqa: F811
    parts = [b"", CONTENT[: 1 << 20], b"", b"", CONTENT[1 << 20 :], b""]
    content = b"".join(compress_stream(part, extension) for part in parts)
    assert cluster.compute_policy(write_compressed_job(tmp_path, extension, content)) == clean_policy


@pytest.mark.parametrize(("block_size", "chunk_size"), [(261_100, 261_100), (3 << 20, 100_000)])
def test_reads_hadoop_lz4(cluster, clean_policy, tmp_path, block_size, chunk_size):  # noqa: F811
    job_path = write_compressed_job(tmp_path, "lz4", compress_hadoop_lz4(CONTENT, block_size, chunk_size) + bytes(4))
    (tmp_path / "data/empty.csv.lz4").write_bytes(bytes(4))
    assert cluster.compute_policy(job_path) == clean_policy


@pytest.mark.parametrize("size", [2, 4, 6, 8, 1000, -1])
def test_refuses_truncated_hadoop_lz4(cluster, tmp_path, size):
    job_path = write_compressed_job(tmp_path, "lz4", compress_hadoop_lz4(CONTENT, 261_100, 261_100)[:size])
    assert "corrupt or truncated" in cluster.read_refusal(job_path)


@pytest.mark.parametrize("extension", ["bz2", "zst", "lz4", "br"])
def test_refuses_other_bytes_after_the_last_stream(cluster, tmp_path, extension):
    job_path = write_compressed_job(tmp_path, extension, compress_stream(CONTENT, extension) + b"1,a,0,b\n")
    assert "corrupt or truncated" in cluster.read_refusal(job_path)


@pytest.mark.parametrize("zero_count", [8, 4096])
@pytest.mark.parametrize("written_size", [0, CONTENT.index(b"\n", 1000) + 1])
def test_refuses_zero_filled_lz4(cluster, tmp_path, written_size, zero_count):
    content = compress_hadoop_lz4(CONTENT[:written_size], 261_100, 261_100) + bytes(zero_count)
    job_path = write_compressed_job(tmp_path, "lz4", content)
    (tmp_path / "data/b.csv.lz4").write_bytes(compress_stream(CONTENT, "lz4"))
    message = cluster.read_refusal(job_path)
    assert "a.csv.lz4" in message and "zero bytes" in message
