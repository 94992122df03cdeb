#!/usr/bin/env bash
# Prints how many compiler processes fit this machine's cores and memory, at 1.5 GiB each.
set -euo pipefail

memory_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
if [[ $cgroup_limit =~ ^[0-9]+$ ]] && ((cgroup_limit >> 20 < memory_mib)); then
  memory_mib=$((cgroup_limit >> 20))
fi
core_count=$(nproc)
job_count=$((memory_mib / 1536))
echo $((job_count < 1 ? 1 : job_count < core_count ? job_count : core_count))
