"""Wrong answers to single requests."""

from .. import trials
from ..record import Record
from .tools import caught_by


def misanswer(record: Record, trial: str, right: str, wrong: str) -> None:
    event = next(event for event in record["tried"] if event.trial == trial)
    event.outcome = event.outcome.replace(right, wrong)


@caught_by(trials.web_gateway)
def cut_off_response_looks_whole(record: Record) -> None:
    misanswer(record, "response_is_cut_off", "code 258", "200half")


@caught_by(trials.web_gateway)
def trial_is_skipped(record: Record) -> None:
    del record["tried"][0]


@caught_by(trials.tcp_gateway)
def expired_certificate_resumes(record: Record) -> None:
    misanswer(record, "certificate_expires", "resumed=False", "resumed=True")


@caught_by(trials.tcp_gateway)
def crash_ends_in_a_fin(record: Record) -> None:
    misanswer(record, "backend_is_killed", "service got reset", "service got FIN")


@caught_by(trials.courier_refusals)
def full_disk_gives_a_receipt(record: Record) -> None:
    misanswer(record, "disk_is_full", "code 19", trials.RECEIPT)


@caught_by(trials.files_and_limits)
def tickets_allow_early_data(record: Record) -> None:
    misanswer(record, "tickets", "data=False", "data=True")


@caught_by(trials.files_and_limits)
def session_limit_is_ignored(record: Record) -> None:
    misanswer(record, "sessions_are_limited", "admitted", "more admitted")


@caught_by(trials.other_layouts)
def direct_return_is_ignored(record: Record) -> None:
    misanswer(record, "direct_return", "balancer=False", "balancer=True")
