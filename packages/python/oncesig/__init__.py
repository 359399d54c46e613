"""Signs each job once, through oncesig's gateways."""

from ._approver import Approver
from ._async import AsyncClient
from ._client import Cancellation, Client, FreezeState, Job, Key, Target
from ._errors import (
    BadReply,
    Cancelled,
    Denied,
    IdConflict,
    Invalid,
    NotFound,
    OncesigError,
    Retry,
    UnknownKey,
    WrongJobSpace,
)
from ._keys import derive_key, verify
from ._listing import ListedJob

__all__ = [
    "Approver",
    "AsyncClient",
    "BadReply",
    "Cancellation",
    "Cancelled",
    "Client",
    "Denied",
    "FreezeState",
    "IdConflict",
    "Invalid",
    "Job",
    "Key",
    "ListedJob",
    "NotFound",
    "OncesigError",
    "Retry",
    "Target",
    "UnknownKey",
    "WrongJobSpace",
    "derive_key",
    "verify",
]
