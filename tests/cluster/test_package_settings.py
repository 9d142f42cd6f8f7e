"""The installation applies the kernel settings that the package ships."""

import re

from local_cluster import REPOSITORY_DIRECTORY


def test_installation_script_selects_every_shipped_setting():
    directory = REPOSITORY_DIRECTORY / "packaging"
    prefixes = tuple(re.findall(r"--prefix=/(\S+)", (directory / "debian/postinst").read_text()))
    keys = re.findall(r"^-?([\w.]+) =", (directory / "30-quorumfs.conf").read_text(), re.M)
    assert keys
    assert [key for key in keys if not key.replace(".", "/").startswith(prefixes)] == []
