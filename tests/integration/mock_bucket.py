"""An S3 server in memory with the documented restrictions of buckets that no test can reach."""

import base64
import hashlib
import hmac
import http.server
import re
import threading
import urllib.parse

from s3_servers import ACCESS_KEY, BUCKET

PAGE_SIZE = 3


def compute_goog4_signature(path, headers, signed_names, secret):
    lines = [f"{name}:{headers[name]}" for name in signed_names.split(";")]
    request = ["PUT", urllib.parse.quote(path), "", *lines, "", signed_names, headers["x-goog-content-sha256"]]
    scope = [headers["x-goog-date"][:8], "auto", "storage", "goog4_request"]
    digest = hashlib.sha256("\n".join(request).encode()).hexdigest()
    key = b"GOOG4" + secret.encode()
    for part in [*scope, "\n".join(["GOOG4-HMAC-SHA256", headers["x-goog-date"], "/".join(scope), digest])]:
        key = hmac.digest(key, part.encode(), "sha256")
    return key.hex()


def create_error(status, code):
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode(), {}


class MockBucketHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        url = urllib.parse.urlsplit(self.path)
        path, query = urllib.parse.unquote(url.path), dict(urllib.parse.parse_qsl(url.query))
        with self.server.lock:
            if self.command == "PUT":
                status, content, headers = self.check_put(path, body) or self.put_object(path, body)
            elif self.command == "DELETE":
                self.server.objects.pop(path, None)
                status, content, headers = 204, b"", {}
            else:
                status, content, headers = self.list_objects(query) if "list-type" in query else self.get_object(path)
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": len(content), "x-amz-request-id": 1}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else content)

    do_GET = do_HEAD = do_PUT = do_DELETE = handle_request

    def check_put(self, path, body):
        kind, headers = self.server.kind, self.headers
        checksum = base64.b64encode(hashlib.md5(body).digest()).decode()
        if kind == "object-lock" and "x-amz-copy-source" not in headers and headers["Content-MD5"] != checksum:
            return create_error(400, "InvalidRequest")
        if kind == "directory" and "Content-MD5" in headers:
            return create_error(501, "NotImplemented")
        encryption = [headers["x-amz-server-side-encryption" + suffix] for suffix in ("", "-aws-kms-key-id")]
        if kind == "encrypted" and encryption != ["aws:kms", "key"]:
            return create_error(403, "AccessDenied")
        if kind == "google" and "x-goog-if-generation-match" in headers:
            if any(name.lower().startswith("x-amz-") for name in headers):
                return create_error(400, "ExcessHeaderValues")
            names, signature = re.fullmatch(r"GOOG4.*Headers=(.*), Signature=(.*)", headers["Authorization"]).groups()
            if signature != compute_goog4_signature(path, headers, names, ACCESS_KEY):
                return create_error(403, "SignatureDoesNotMatch")
        name, value = ("x-goog-if-generation-match", "0") if kind == "google" else ("If-None-Match", "*")
        if headers[name] == value and path in self.server.objects:
            return create_error(412, "PreconditionFailed")
        return None

    def put_object(self, path, body):
        content = b""
        if source := self.headers["x-amz-copy-source"]:
            body = self.server.objects["/" + urllib.parse.unquote(source).lstrip("/")][0]
            content = b"<CopyObjectResult><LastModified>2020-01-01T00:00:00Z</LastModified></CopyObjectResult>"
        headers = {name.replace("x-goog-", "x-amz-"): value for name, value in self.headers.items() if "-meta-" in name}
        headers |= {"ETag": f'"{hashlib.md5(body).hexdigest()}"', "Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
        self.server.objects[path] = body, headers
        return 200, content, {"ETag": headers["ETag"]}

    def get_object(self, path):
        if path not in self.server.objects:
            return create_error(404, "NoSuchKey")
        body, headers = self.server.objects[path]
        if "Range" not in self.headers:
            return 200, body, headers
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return 206, body[first : last + 1], headers | {"Content-Range": f"bytes {first}-{last}/{len(body)}"}

    def list_objects(self, query):
        prefix, is_directory = query.get("prefix", ""), self.server.kind == "directory"
        if is_directory and (prefix[-1:] not in "/" or "start-after" in query):
            return create_error(400, "InvalidRequest")
        objects = {path.removeprefix(f"/{BUCKET}/"): value for path, value in self.server.objects.items()}
        keys = [key for key in objects if key.startswith(prefix) and key > query.get("start-after", "")]
        keys = [key for key in keys if "delimiter" not in query or "/" not in key.removeprefix(prefix)]
        if token := query.get("continuation-token"):
            keys = [key for key in keys if (key < token if is_directory else key > token)]
        page = sorted(keys, reverse=is_directory)[:PAGE_SIZE]  # A directory bucket has no order.
        text = f"<ListBucketResult><IsTruncated>{str(len(keys) > PAGE_SIZE).lower()}</IsTruncated>"
        text += f"<NextContinuationToken>{page[-1]}</NextContinuationToken>" if len(keys) > PAGE_SIZE else ""
        for key in page:
            body, headers = objects[key]
            text += f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><ETag>{headers['ETag']}</ETag>"
            text += "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
        return 200, (text + "</ListBucketResult>").encode(), {}


class MockBucket(http.server.ThreadingHTTPServer):
    """`kind` is "object-lock", "encrypted", "google" or "directory"."""

    request_queue_size = 256

    def __init__(self, kind):
        super().__init__(("127.0.0.1", 0), MockBucketHandler)
        self.kind, self.objects, self.lock = kind, {}, threading.Lock()
