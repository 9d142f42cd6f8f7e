"""`cluster init` refuses the fields of a host list that it would misread."""

import pytest

from local_cluster import run_quorumfs


@pytest.mark.parametrize("fields", [
    "directories=/srv/a/data directories=/srv/b/data", "roles=storage roles=metadata",
    "rack=a,roles=metadata", "rack=a\N{NO-BREAK SPACE}roles=metadata", "rack=a\N{NO-BREAK SPACE}",
    'rack="a"', "name=a,rack=b"])
def test_ambiguous_field_is_refused(tmp_path, fields):
    lines = [f"store{index}" for index in range(14)] + [f"added {fields}"]
    (tmp_path / "hosts").write_text("\n".join(lines), encoding="utf-8")
    result = run_quorumfs("cluster", "init", tmp_path / "hosts", tmp_path, check=False)
    assert result.returncode == 1 and "hosts:15:" in result.stderr
