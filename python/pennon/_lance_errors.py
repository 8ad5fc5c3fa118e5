"""The errors of pylance's commit. A handler of pylance's own exceptions catches them too."""

from lance.commit import CommitConflictError

from ._errors import ConflictError, OutcomeUnknownError


class LanceConflictError(ConflictError, CommitConflictError):
    kind = "Conflict"


class LanceOutcomeUnknownError(OutcomeUnknownError, OSError):
    kind = "OutcomeUnknown"
    retryable = True
