#!/usr/bin/env bash
# Installs Debian's Chromium and pdftotext, which the test of the printed report needs, unless both are present.
set -euo pipefail
if command -v "${CHROMIUM:-chromium}" && command -v pdftotext; then exit; fi

apt_command=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes)
((EUID == 0)) || apt_command=(sudo --non-interactive "${apt_command[@]}")
"${apt_command[@]}" update
"${apt_command[@]}" install --no-install-recommends chromium poppler-utils fonts-dejavu-core
