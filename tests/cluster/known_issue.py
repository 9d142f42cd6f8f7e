"""The assertion of a test that shows an issue of docs/known-issues.md.

Mark the test with `pytest.mark.xfail(raises=KnownIssue)`, so that any other error still fails it.
The mark is strict unless the issue is intermittent; such a test also needs a limit that can fail.
"""


class KnownIssue(AssertionError):
    """The promise that a known issue breaks did not hold."""


def check_known_issue(is_promise_kept, message):
    if not is_promise_kept:
        raise KnownIssue(message)
