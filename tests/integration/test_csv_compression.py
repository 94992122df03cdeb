"""Every valid layout of a compressed CSV file gives the clean file's policy."""

import json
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


@pytest.mark.parametrize("csv_options", [{}, {"encoding": "utf-16"}], ids=str)
def test_refusal_names_zero_bytes_after_gzip_member(cluster, tmp_path, csv_options):
    stream = compress_stream(CONTENT.decode().encode(csv_options.get("encoding", "utf-8")), "gz")
    job_path = write_compressed_job(tmp_path, "gz", b"")
    job = json.loads(job_path.read_text())
    job["input"]["csv"] = csv_options
    job_path.write_text(json.dumps(job))
    for zero_count in [1, 512, 3 << 20]:
        (tmp_path / "data/a.csv.gz").write_bytes(stream + bytes(zero_count))
        assert "zero bytes follow a gzip member" in cluster.read_refusal(job_path)
        (tmp_path / "data/a.csv.gz").write_bytes(stream + bytes(zero_count) + stream)
        assert "zero bytes follow a gzip member" in cluster.read_refusal(job_path)
    for content in [bytes(512), stream[:-8] + bytes(512)]:
        (tmp_path / "data/a.csv.gz").write_bytes(content)
        assert "corrupt" in cluster.read_refusal(job_path)


def compress_legacy_lz4(content):
    output = struct.pack("<I", 0x184C2102)
    for offset in range(0, len(content), 1 << 20):
        block = pa.compress(content[offset : offset + (1 << 20)], "lz4_raw", asbytes=True)
        output += struct.pack("<I", len(block)) + block
    return output


def test_reads_legacy_lz4_among_frames(cluster, clean_policy, tmp_path):  # noqa: F811
    content = compress_legacy_lz4(b"") + compress_legacy_lz4(CONTENT[:100]) + compress_stream(CONTENT[100:200], "lz4")
    content += compress_legacy_lz4(CONTENT[200:])
    assert cluster.compute_policy(write_compressed_job(tmp_path, "lz4", content)) == clean_policy


@pytest.mark.parametrize(("size", "zero_count"), [(6, 0), (8, 0), (-1, 0), (None, 2), (None, 4), (4, 4096)])
def test_refuses_truncated_or_zero_filled_legacy_lz4(cluster, tmp_path, size, zero_count):
    job_path = write_compressed_job(tmp_path, "lz4", compress_legacy_lz4(CONTENT)[:size] + bytes(zero_count))
    assert "corrupt or truncated" in cluster.read_refusal(job_path)


def compress_with_2_gib_window(content):
    """Returns a frame with the window descriptor that `zstd --long=31` writes for a pipe."""
    frame = compress_stream(content, "zst")
    assert not frame[4] & 0x20
    return frame[:5] + bytes([(31 - 10) << 3]) + frame[6:]


def test_reads_small_zstd_frames_with_large_window(cluster, clean_policy, tmp_path):  # noqa: F811
    content = compress_with_2_gib_window(CONTENT[:100]) + compress_with_2_gib_window(CONTENT[100:])
    assert cluster.compute_policy(write_compressed_job(tmp_path, "zst", content)) == clean_policy


@pytest.mark.parametrize("is_single_segment", [False, True])
def test_refusal_of_large_zstd_frame_names_its_window(cluster, tmp_path, is_single_segment):
    content = CONTENT + b"\n" * (128 << 20)
    frame = compress_with_2_gib_window(content)
    if is_single_segment:
        frame = frame[:4] + struct.pack("<BI", 0xA0, len(content)) + frame[6:]
    message = cluster.read_refusal(write_compressed_job(tmp_path, "zst", frame))
    assert "--long=27" in message and "corrupt" not in message
