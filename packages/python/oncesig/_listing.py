import base64
from dataclasses import dataclass
from datetime import datetime
from typing import Literal, cast, get_args

from ._errors import failure
from ._keys import key_bytes, normalize
from ._reply import Reply

Outcome = Literal["signed", "never_signed", "withdrawn", "denied", "damaged"]
Wanted = str | datetime


@dataclass(frozen=True)
class ListedJob:
    """A job that has ended. A gateway keeps no message, so all of this is only its word."""

    job: str
    """Empty for a signature made through Vault's API."""
    ended: datetime
    outcome: Outcome
    """With "denied", this client may not use the job's key. With "damaged", the store cannot
    read it. The rest is then empty."""
    key: str
    path: str
    request_id: str
    """Under which it was signed, as the parties' audit records have it."""
    signature: bytes


def listing_query(wanted: dict[str, Wanted]) -> dict[str, str]:
    """The query for a filter's pages. The gateway refuses a field that is empty or unknown."""
    query = {"limit": "500"}
    for name, value in wanted.items():
        query[name] = value.isoformat() if isinstance(value, datetime) else value if isinstance(value, str) else ""
    return query


def jobs_in(page: Reply, query: dict[str, str]) -> list[ListedJob]:
    try:
        jobs = [_job_in(row) for row in page.parts("jobs")]
    except ValueError:
        raise failure("bad_reply", "the reply lists a job that is malformed") from None
    if "key" in query:
        key, shown = key_bytes(query["key"]).hex(), [job for job in jobs if job.outcome not in ("denied", "damaged")]
        if any((job.key, job.path) != (key, normalize(query.get("path", job.path))) for job in shown):
            raise failure("bad_reply", "the reply lists a job of another key")
    return jobs


def _job_in(row: Reply) -> ListedJob:
    if (outcome := row.text("outcome")) not in get_args(Outcome):
        raise ValueError(outcome)
    ended, signature = datetime.fromisoformat(row.text("ended")), base64.b64decode(row.text("signature"))
    key, path = row.text("key"), row.text("path")
    return ListedJob(row.text("job"), ended, cast("Outcome", outcome), key, path, row.text("request_id"), signature)
