"""The assertion of a test that shows one of the README's known issues.

Mark the test with `pytest.mark.xfail(raises=KnownIssue)`, so that any other error still fails it.
"""


class KnownIssue(AssertionError):
    """The promise that a known issue breaks did not hold."""


def check_known_issue(is_promise_kept, message):
    if not is_promise_kept:
        raise KnownIssue(message)
