"""The exceptions, by what the caller should do."""

import functools
import inspect
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

import pyarrow as pa

Target = TypeVar("Target", bound=Callable[..., Any])


class PennonError(Exception):
    """`kind` names the cause, such as `TableNotFound`. `retryable` says if a retry can succeed."""

    kind: str = "Internal"
    retryable: bool = False


class InvalidInputError(PennonError, ValueError):
    """The request is wrong or too large. Nothing changed."""

    kind = "InvalidInput"


class InputTypeError(InvalidInputError, TypeError):
    """An argument is unknown or has the wrong type. Nothing changed."""


class InputOverflowError(InvalidInputError, OverflowError):
    """An integer argument is out of range. Nothing changed."""


class ForkError(InvalidInputError, RuntimeError):
    """A connection of the parent process was used after a fork. Nothing changed."""


class DuplicateKeyError(InvalidInputError):
    """An append names a primary key that a live row has. Nothing changed."""


class NotFoundError(PennonError, LookupError):
    """A namespace, table, column or version does not exist."""


class AlreadyExistsError(PennonError):
    """The name is taken."""


class ConflictError(PennonError):
    """The commit never lands. Take a new snapshot, read the rows again, and retry."""

    winning_version: int | None = None
    key: str | None = None
    row_id: int | None = None


class UnavailableError(PennonError):
    """The cluster is overloaded or did not answer in time. Nothing changed."""


class OutcomeUnknownError(PennonError):
    """The commit may have landed. Repeat the call with the `transaction_id` in the message."""


class AuthenticationError(PennonError):
    """The API key is unknown or revoked."""


class PermissionDeniedError(PennonError):
    """The API key does not grant the operation."""


_ERROR_TYPES: dict[str, type[PennonError]] = {
    "InvalidInput": InvalidInputError,
    "LimitExceeded": InvalidInputError,
    "DuplicateKey": DuplicateKeyError,
    "NamespaceNotFound": NotFoundError,
    "TableNotFound": NotFoundError,
    "ColumnNotFound": NotFoundError,
    "VersionNotFound": NotFoundError,
    "NotFound": NotFoundError,
    "AlreadyExists": AlreadyExistsError,
    "Conflict": ConflictError,
    "Expired": ConflictError,
    "Unavailable": UnavailableError,
    "Overloaded": UnavailableError,
    "OutcomeUnknown": OutcomeUnknownError,
    "Unauthenticated": AuthenticationError,
    "PermissionDenied": PermissionDeniedError,
}


_INPUT_ERROR_TYPES: dict[type, type[InvalidInputError]] = {
    TypeError: InputTypeError,
    OverflowError: InputOverflowError,
}


def build_error(
    kind: str,
    message: str,
    retryable: bool = False,
    conflict: tuple[int, str | None, int | None] | None = None,
) -> PennonError:
    error = _ERROR_TYPES.get(kind, PennonError)(message)
    error.kind, error.retryable = kind, retryable
    if isinstance(error, ConflictError) and conflict is not None:
        error.winning_version, error.key, error.row_id = conflict
    return error


def find_transaction_id(error: BaseException) -> str | None:
    """The id with which the message of an `OutcomeUnknownError` says to repeat the call."""
    match = re.search(r'transaction_id="([^"]+)"', str(error))
    return match[1] if match else None


@contextmanager
def keep_first_refusal(refusal: InvalidInputError) -> Iterator[None]:
    """Raises `refusal` if the block fails only because the refused attempt has used its id."""
    try:
        yield
    except InvalidInputError as error:
        if re.search(r"transaction id \S+ was already used", str(error)):
            raise refusal from error
        raise


def raise_if_input_error(function: Callable[..., Any], error: Exception) -> None:
    # A subclass is a PennonError, or comes from the caller's own iterator.
    is_builtin = type(error) in (
        TypeError,
        ValueError,
        OverflowError,
        AttributeError,
        UnicodeEncodeError,
    )
    if is_builtin or (isinstance(error, pa.ArrowException) and not isinstance(error, MemoryError)):
        message = "; ".join([str(error), *getattr(error, "__notes__", [])])
        error_type = _INPUT_ERROR_TYPES.get(type(error), InvalidInputError)
        raise error_type(f"invalid argument of {function.__name__}: {message}") from error


def convert_input_errors(function: Target) -> Target:
    """Raises `InvalidInputError` where Python, PyO3 or pyarrow refuses an argument."""

    def call(*arguments: Any, **options: Any) -> Any:
        try:
            return function(*arguments, **options)
        except Exception as error:
            raise_if_input_error(function, error)
            raise

    async def call_async(*arguments: Any, **options: Any) -> Any:
        try:
            return await function(*arguments, **options)
        except Exception as error:
            raise_if_input_error(function, error)
            raise

    wrapper: Any = call_async if inspect.iscoroutinefunction(function) else call
    return functools.update_wrapper(wrapper, function)  # type: ignore[return-value]


def convert_method_errors(api_class: Target) -> Target:
    """Applies `convert_input_errors` to each public method."""
    for name, method in list(vars(api_class).items()):
        if inspect.isfunction(method) and not name.startswith("_"):
            setattr(api_class, name, convert_input_errors(method))
    return api_class
