from ._errors import OncesigError, failure


class Reply:
    """A JSON object from a gateway. A field that is absent reads as empty, and one of another type is an error."""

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

    def part(self, name: str) -> "Reply":
        return Reply(self._fields.get(name) or {})

    def parts(self, name: str) -> list["Reply"]:
        value = self._fields.get(name) or []
        if not isinstance(value, list):
            raise failure("bad_reply", f"{name} is not a list")
        return [Reply(item) for item in value]

    def refusal(self) -> OncesigError | None:
        code = self.text("code")
        return failure(code, self.text("message"), self.text("field")) if code else None
