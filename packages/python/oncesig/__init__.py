"""Signs each job once, through oncesig's gateways."""

from ._async import AsyncClient
from ._client import Cancellation, Client, Job, Key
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
from ._keys import verify
from ._listing import ListedJob

__all__ = [
    "AsyncClient",
    "BadReply",
    "Cancellation",
    "Cancelled",
    "Client",
    "Denied",
    "IdConflict",
    "Invalid",
    "Job",
    "Key",
    "ListedJob",
    "NotFound",
    "OncesigError",
    "Retry",
    "UnknownKey",
    "WrongJobSpace",
    "verify",
]
