#!/usr/bin/env bash
# Usage: check_sanitizer_reports.sh REPORT_DIRECTORY COMMAND...
# Runs COMMAND, and fails if it fails or if any of its descendants writes a sanitizer report. A test alone would not
# notice a report, because a job survives the loss of a worker.
set -euo pipefail
shopt -s nullglob

mkdir -p "$1"
report_prefix=$(realpath "$1")/report
rm -f "$report_prefix".*
for variable in ASAN_OPTIONS UBSAN_OPTIONS TSAN_OPTIONS; do
  export "$variable=${!variable:-} log_path='$report_prefix'"
done
ASAN_OPTIONS+=" handle_abort=1" # Also reports failed assertions and uncaught exceptions.

exit_code=0
"${@:2}" || exit_code=$?
for report in "$report_prefix".*; do
  head --verbose --lines=100 "$report"
  exit_code=1
done
exit $exit_code
