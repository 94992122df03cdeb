"""An input whose files change between jobs, while the workers keep the bins of its earlier revisions."""

import json
import os
import subprocess
import uuid
from pathlib import Path

from promise_check.workload import Case

REVISION_INDEX_NAME = "revisions.json"
FREEZING_REVISION = "freezing"  # Its job stores the manifest that the jobs of all others cite.


def write_local_file(path, source_path):
    """Keeps the inode and mtime of an existing file, as `cp -p` may. Deletes it if `source_path` is None."""
    if source_path is None:
        return path.unlink()
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(source_path.read_bytes())
    return os.utime(path, ns=(0, 0))


def write_s3_object(uri, source_path, variables):
    """Deletes the object if `source_path` is None."""
    command = ["curl", "--fail", "--silent", "--max-time", "5", "--retry", "120", "--retry-delay", "1"]
    command += ["--retry-all-errors", "--aws-sigv4", f"aws:amz:{variables['AWS_REGION']}:s3", "--config", "-"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += ["--upload-file", source_path] if source_path else ["--request", "DELETE"]
    user = f"user = {variables['AWS_ACCESS_KEY_ID']}:{variables['AWS_SECRET_ACCESS_KEY']}"
    url = f"{variables['AWS_ENDPOINT_URL']}/{uri.removeprefix('s3://')}"
    subprocess.run([*command, url], input=user.encode(), stdout=subprocess.DEVNULL, check=True)


class ChangingInput:
    """A new directory in `parent`, which is a path or an s3:// URI. Only one thread may use it.

    With `is_local`, jobs cite it by local://, so `parent` must be the workers' --data-directory.
    """

    def __init__(self, revision_directory, parent, is_local=False, variables=os.environ):
        self.revision_directory = revision_directory
        self.revisions = json.loads((revision_directory / REVISION_INDEX_NAME).read_text())
        name = uuid.uuid4().hex
        self.location = f"{parent}/{name}"
        self.cited_path = f"local://{name}" if is_local else self.location
        self.variables = variables
        self.files = {}
        self.has_manifest = False

    def write_file(self, name, part_name):
        source_path = part_name and self.revision_directory / part_name
        if self.location.startswith("s3://"):
            write_s3_object(f"{self.location}/{name}", source_path, self.variables)
        else:
            write_local_file(Path(self.location, name), source_path)

    def write_next_revision(self, generator):
        """Changes only the files that differ, and returns the revision's case."""
        name = generator.choice(list(self.revisions)) if self.has_manifest else FREEZING_REVISION
        members = dict(self.revisions[name])
        files = members.pop("files")
        for file_name in sorted(self.files | files):
            if self.files.get(file_name) != files.get(file_name):
                self.write_file(file_name, files.get(file_name))
        self.files = files
        parameters = {"speculation": generator.random() < 0.5, "row_group_width": generator.choice([1, 1, 2, 3])}
        return Case(f"revision_{name}", **members, parameters=parameters).replace_input(paths=[self.cited_path])
