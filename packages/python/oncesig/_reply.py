from ._errors import OncesigError, failure

# A gateway may give these before it has read which job a call is about.
_ABOUT_ANY_CALL = ("retry", "invalid", "denied")


class Reply:
    """A gateway's JSON object. An absent field reads as empty, unless it is a list. One of another type is an error."""

    def __init__(self, value: object) -> None:
        if not isinstance(value, dict):
            raise failure("bad_reply", "it is not a JSON object")
        self._fields: dict[str, object] = value

    def text(self, name: str) -> str:
        value = self._fields.get(name) or ""
        if not isinstance(value, str):
            raise failure("bad_reply", f"{name} is not text")
        return value

    def flag(self, name: str) -> bool:
        return self._fields.get(name) is True

    def items(self, name: str) -> list[object]:
        """Those of a list, or else none."""
        value = self._fields.get(name)
        return value if isinstance(value, list) else []

    def part(self, name: str) -> "Reply":
        return Reply(self._fields.get(name) or {})

    def parts(self, name: str) -> list["Reply"]:
        value = self._fields.get(name)
        if not isinstance(value, list):
            raise failure("bad_reply", f"{name} is not a list")
        return [Reply(item) for item in value]

    def refusal(self, job: str) -> OncesigError | None:
        """Reads the refusal, if this is one, of a call about a job, or about none. Another call's gives BadReply."""
        code, named = self.text("code"), self.text("job")
        if not code:
            return None
        if named != job and (named or code not in _ABOUT_ANY_CALL):
            return failure("bad_reply", "the reply refuses another call")
        error = failure(code, self.text("message"), self.text("field"))
        error.unfinished = self.flag("unfinished")
        error.absent = tuple(party for party in self.items("absent") if isinstance(party, int))
        return error
