"""Calls by path succeed while another client replaces the name."""

import concurrent.futures

from library_support import quorumfs


def test_calls_by_path_follow_replacements(shared_cluster, shared_directories):
    client, publisher = (quorumfs.FileSystem(shared_cluster.config_path) for _ in range(2))
    link, frame, temporary_path = (
        f"/{shared_directories[0].name}/{name}" for name in ("latest", "frame", "temporary"))

    def publish_frames(count):
        for _ in range(count):
            publisher.open(temporary_path, "xb").close()
            publisher.rename(temporary_path, frame)
            publisher.symlink("frame", temporary_path)
            publisher.rename(temporary_path, link)

    publish_frames(1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        replacements = executor.submit(publish_frames, 200)
        while not replacements.done():
            assert client.readlink(link) == "frame"
            client.chmod(frame, 0o640)
            client.open(link, "ab").close()
        replacements.result()
