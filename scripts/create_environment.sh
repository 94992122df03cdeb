#!/usr/bin/env bash
# Creates .env from environment.yml, unless it is up to date. If .env is a symbolic link, its target is left unchanged.
set -euo pipefail
cd "$(dirname "$0")/.."

installed_specification=.env/conda-meta/exactsplit-environment.yml
if [[ -L .env ]] || cmp --silent environment.yml "$installed_specification"; then
  exit 0
fi

# MAMBA_EXE and CONDA_EXE locate an installer that the user's shell defines only as a function.
for candidate in micromamba mamba "${MAMBA_EXE:-}" conda "${CONDA_EXE:-}"; do
  if installer=$(command -v "$candidate"); then
    echo "Creating .env with $installer"
    rm -rf .env
    env -u CONDA_PREFIX "$installer" env create --yes --quiet --prefix "$PWD/.env" --file environment.yml
    cp environment.yml "$installed_specification"
    exit 0
  fi
done
echo "cannot create .env: found none of micromamba, mamba and conda on PATH; install one of them" >&2
exit 1
