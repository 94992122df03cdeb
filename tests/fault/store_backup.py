"""Copies and restores the directory store of a Deployment."""

import shutil

IGNORED_NAMES = shutil.ignore_patterns(".tmp-*", "leases")


def copy_store(deployment):
    return shutil.copytree(deployment.store, deployment.directory / "backup", ignore=IGNORED_NAMES)


def restore_store(deployment, backup_directory):
    deployment.store.rename(deployment.directory / "lost")
    backup_directory.rename(deployment.store)


def get_job_id(job_path):
    return job_path.rpartition("/")[2]


def kill_worker(worker):
    worker.process.kill()
    worker.process.wait()


def export_bundle(deployment, worker, job_path):
    path = deployment.directory / "job.bundle"
    deployment.read_output("export", get_job_id(job_path), "--bundle", "--output", path, "--cluster", worker.address)
    return path.read_bytes()
