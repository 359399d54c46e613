class OncesigError(Exception):
    """Why a call gave no result. Codes that this version does not know have no subclass.

    `code` is the API's, such as "id_conflict". `field` is the part of the request that is wrong, if one was named.
    """

    unfinished = False
    """The job that was looked up has been begun, and has no signature until somebody signs it.

    It comes with Retry, or with Denied while the key is frozen.
    """

    absent: tuple[int, ...] = ()
    """With Retry from create_keys, the parties that are out of reach.

    No key can be made until they are back, but derived keys need none of them.
    """

    def __init__(self, code: str, message: str, field: str | None = None) -> None:
        super().__init__(code, message, field)
        self.code = code
        self.message = message
        self.field = field

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Retry(OncesigError):
    """Time ran out before any gateway had an answer. The job may have been signed, so send the same one again."""


class IdConflict(OncesigError):
    """The job's name is bound to another key, path or message."""


class Denied(OncesigError):
    """The token or the policies do not allow this now. An earlier call may have been signed."""


class Cancelled(OncesigError):
    """The job was cancelled, and gives no signature."""


class UnknownKey(OncesigError):
    """There is no such key or label."""


class Invalid(OncesigError):
    """The request or the client's settings are malformed."""


class NotFound(OncesigError):
    """The job has no signature."""


class WrongJobSpace(OncesigError):
    """A gateway keeps its jobs in another database or namespace, where a job would get a second signature."""


class BadReply(OncesigError):
    """A reply was malformed, or its signature did not verify."""


_CLASSES: dict[str, type[OncesigError]] = {
    "retry": Retry,
    "id_conflict": IdConflict,
    "denied": Denied,
    "cancelled": Cancelled,
    "unknown_key": UnknownKey,
    "invalid": Invalid,
    "not_found": NotFound,
    "wrong_job_space": WrongJobSpace,
    "bad_reply": BadReply,
}


def failure(code: str, message: str, field: str | None = None) -> OncesigError:
    return _CLASSES.get(code, OncesigError)(code, message, field or None)
