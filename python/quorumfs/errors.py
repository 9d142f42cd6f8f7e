"""The outcomes of a failed write. Other errors are OSError and its built-in subclasses."""


class FileGoneError(OSError):
    """ESTALE: the file was deleted or replaced. The write was not applied; do not retry."""


class UnavailableError(OSError):
    """EIO: too few nodes answered, or they are overloaded. Not applied, and never will be."""


class OutcomeUnknownError(TimeoutError):
    """ETIMEDOUT: the change was applied wholly or not at all."""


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
