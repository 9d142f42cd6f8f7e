#!/usr/bin/env bash
# Installs the Debian packages that the file $1 lists and that are missing.
set -euo pipefail

missing_packages=()
while read -r package; do
  if [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null)" != installed ]; then
    missing_packages+=("$package")
  fi
done < "$1"
[ ${#missing_packages[@]} -gt 0 ] || exit 0

echo "Installing ${missing_packages[*]}"
as_root=(env DEBIAN_FRONTEND=noninteractive)
[ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update
"${as_root[@]}" apt-get install --yes --no-install-recommends "${missing_packages[@]}"

# These packages enable and start servers. The tests run their own.
for entry in prometheus:prometheus samba:smbd samba:nmbd; do
  if [[ " ${missing_packages[*]} " == *" ${entry%:*} "* ]]; then
    "${as_root[@]}" update-rc.d "${entry#*:}" disable
    "${as_root[@]}" invoke-rc.d "${entry#*:}" stop
  fi
done
if [[ " ${missing_packages[*]} " == *" nfs-ganesha "* && -d /run/systemd/system ]]; then
  "${as_root[@]}" systemctl disable --now nfs-ganesha
fi
