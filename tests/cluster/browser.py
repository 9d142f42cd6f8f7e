"""Drives one page of headless Chromium through its DevTools pipe."""

import contextlib
import itertools
import json
import os
import subprocess


class Page:
    def __init__(self, process, url):
        self.process = process
        self.request_ids = itertools.count(1)
        self.received_bytes = b""
        self.session = {}
        target = self.call_method("Target.createTarget", url=url)
        self.session = self.call_method("Target.attachToTarget", **target, flatten=True)

    def call_method(self, method, **parameters):
        request = {"id": next(self.request_ids), "method": method, "params": parameters}
        self.process.stdin.write(json.dumps(request | self.session).encode() + b"\0")
        self.process.stdin.flush()
        while (message := self.read_message()).get("id") != request["id"]:
            continue
        assert "error" not in message, f"{method} failed: {message['error']}"
        return message["result"]

    def read_message(self):
        while b"\0" not in self.received_bytes:
            chunk = self.process.stdout.read1()
            assert chunk, "Chromium closed its DevTools pipe"
            self.received_bytes += chunk
        message, self.received_bytes = self.received_bytes.split(b"\0", 1)
        return json.loads(message)

    def evaluate_script(self, expression):
        return self.call_method("Runtime.evaluate", expression=expression)["result"].get("value")

    def get_document(self):
        return self.evaluate_script("document.documentElement?.outerHTML ?? ''")

    def set_viewport(self, width, height):
        self.call_method("Emulation.setDeviceMetricsOverride", width=width, height=height,
                         deviceScaleFactor=1, mobile=False)


@contextlib.contextmanager
def open_page(url, profile_directory):
    # Chromium reads requests from descriptor 3 and writes responses to descriptor 4.
    command = [
        "sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >&2', "sh",
        "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
        "--disable-background-networking", "--disable-component-update", "--disable-sync",
        f"--user-data-dir={profile_directory}", "--remote-debugging-pipe",
        *(["--no-sandbox"] if os.geteuid() == 0 else []), "about:blank",
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield Page(process, url)
        finally:
            process.terminate()
