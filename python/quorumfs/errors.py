"""The outcomes of a failed write. Other errors are OSError and its built-in subclasses."""

import errno


class FileGoneError(OSError):
    """ESTALE: the file was deleted or replaced. The write was not applied; do not retry."""


class UnavailableError(OSError):
    """EIO: too few nodes answered, or they are overloaded. Not applied, and never will be."""


class OutcomeUnknownError(TimeoutError):
    """ETIMEDOUT: the change was applied wholly or not at all."""


class PartialWriteError(OSError):
    """ECANCELED: a write() above MAX_TRANSFER_BYTES failed after its first `written_bytes`.

    The file position is behind them. If the message names outcome_unknown, the next block may have
    been applied too.
    """

    written_bytes: int


_ERROR_CLASSES: dict[str, type[OSError]] = {
    "file_gone": FileGoneError,
    "unavailable": UnavailableError,
    "overloaded": UnavailableError,
    "outcome_unknown": OutcomeUnknownError,
}


def create_error(errno_value: int, name: str, message: bytes) -> OSError:
    """Returns the exception for the error `name` of the C++ library."""
    error_class = _ERROR_CLASSES.get(name, OSError)
    return error_class(errno_value, message.decode(errors="backslashreplace"))


def create_partial_write_error(written_bytes: int, cause: bytes) -> PartialWriteError:
    """Returns the exception for the error message `cause` of a block that is not the first."""
    text = cause.decode(errors="backslashreplace")
    error = PartialWriteError(errno.ECANCELED, f"only {written_bytes} bytes were written: {text}")
    error.written_bytes = written_bytes
    return error
