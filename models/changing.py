#!/usr/bin/env python3
"""A trip swaps its flight for a train, across two partitions. Each line names a form and what goes wrong with it.

The old partition has the room and the flight, and the new one the train. The *intent* is noted in the old one, the
*decision* is the train's booking, and the *finish* ends the intent. Gateways keep nothing: any of them may send
whatever the outcomes so far allow, die at once, and have it arrive at any later time or never.

Time has three steps: early, the margin before the expiry, and after it. The expiry is also the flight's deadline for
cancelling. Unless the old partition is dark, some gateway gets a finish through within the margin, if one can be sent.
Meanwhile suppliers revoke, amend and mark their legs, and the account acts on what it reads.
"""

from collections.abc import Iterator
from typing import NamedTuple

EARLY, MARGIN, LATE = range(3)


class Form(NamedTuple):
    has_intent: bool = True
    releases_first: bool = False
    finisher_gives_up: bool = True  # Otherwise it takes a key without an outcome for a no.
    decision_has_limit: bool = True
    decision_names_change: bool = True
    bars_replacements: bool = True
    reads_pending: bool = True
    ended_by: tuple[str, ...] = ()  # The events that end a held replacement, or bar its confirmation.
    defers_revocation: bool = True
    completes_revocation: bool = True
    finishes_late: bool = False
    may_be_dark: bool = False


class State(NamedTuple):
    time: int = EARLY
    intent: str = "none"  # open, confirmed, cancelled or expired
    decision: str = "none"  # yes, no, or foreign if another booking has its key
    flight: str = "booked"  # released or revoked, or moved if a replacement has it under another key
    room: str = "booked"  # revoked, or lost with the flight
    train: bool = False
    sent: frozenset[str] = frozenset()
    is_barred: bool = False
    was_dark: bool = False


def is_yes(form: Form, state: State) -> bool:
    return state.decision == "yes" or (state.decision == "foreign" and not form.decision_names_change)


def sendable(form: Form, state: State) -> Iterator[str]:
    if not form.has_intent:
        if form.releases_first:
            yield "book" if state.flight == "released" else "confirm"
        else:
            yield "confirm" if state.decision == "yes" else "book"
    elif state.intent == "none":
        yield "intend"
    elif state.decision != "none":
        yield "confirm" if is_yes(form, state) else "cancel"
    else:
        yield from ("book", "give up" if form.finisher_gives_up else "cancel")


def close(form: Form, state: State, end: str) -> State:
    """The trip is as it was, so a revocation that was held to one leg now takes the others."""
    is_due = form.completes_revocation and (state.flight, state.room) == ("revoked", "booked")
    return state._replace(intent=end, room="lost" if is_due else state.room)


def deliver(form: Form, state: State, message: str) -> Iterator[State]:
    is_open = state.intent == "open"
    if message == "intend" and state.intent == "none" and (state.time, state.flight) == (EARLY, "booked"):
        yield state._replace(intent="open")
    elif message in ("book", "give up") and state.decision == "none":
        yield state._replace(decision="no")
        if message == "book" and (state.time == EARLY or not form.decision_has_limit):
            yield state._replace(decision="yes", train=True)
    elif message == "cancel" and is_open:
        yield close(form, state, "cancelled")
    elif message == "confirm" and not state.is_barred:
        is_late = form.finishes_late and state.intent == "expired"
        if is_open or is_late or (not form.has_intent and state.time < LATE):
            flight = "released" if state.flight == "booked" else state.flight
            yield state._replace(intent="confirmed" if form.has_intent else "none", flight=flight)


def interfere(form: Form, state: State) -> Iterator[State]:
    is_open = state.intent == "open"
    if state.flight == "booked":
        is_alone = is_open and form.defers_revocation
        yield state._replace(flight="revoked", room=state.room if is_alone or state.room != "booked" else "lost")
        if not (is_open and form.bars_replacements) and state.intent != "none":
            yield state._replace(flight="moved")
    if state.room == "booked":
        yield state._replace(room="revoked", flight="revoked" if state.flight == "booked" else state.flight)
    if is_open and {"amendment", "lapse"} & set(form.ended_by):
        yield close(form, state, "cancelled")
    if is_open and {"mark", "suspension", "retirement"} & set(form.ended_by):
        yield state._replace(is_barred=True)
    if state.intent == "none" and state.decision == "none":
        yield state._replace(decision="foreign")
    if state.intent == "expired" and state.train and state.flight == "booked":
        yield state._replace(train=False)  # The account has seen the expiry, and keeps the flight.


def pass_time(form: Form, state: State) -> Iterator[State]:
    if state.time == EARLY:
        yield state._replace(time=MARGIN)
    elif state.time == MARGIN and state.intent != "open":
        yield state._replace(time=LATE)
    elif state.time == MARGIN:
        # The new partition may be dark at any time. While it has no outcome, nobody can finish.
        is_owed = state.decision != "none" and not state.is_barred
        if not is_owed or form.may_be_dark:
            yield close(form, state, "expired")._replace(time=LATE, was_dark=is_owed)


def successors(form: Form, state: State) -> Iterator[State]:
    yield from (state._replace(sent=state.sent | {message}) for message in sendable(form, state))
    for message in state.sent:
        yield from deliver(form, state, message)
    yield from interfere(form, state)
    yield from pass_time(form, state)


def faults(form: Form, state: State) -> Iterator[str]:
    has_flight, is_over = state.flight in ("booked", "moved"), state.time == LATE
    if state.flight == "released" and not state.train and (is_over or form.has_intent):
        yield "neither"
    if is_over and has_flight and state.train:
        yield "both, after the expiry" if state.was_dark else "both"
    if state.intent == "open" and state.flight == "booked" and state.train and not form.reads_pending:
        yield "a read shows both"
    if state.room == "lost" and state.train and not state.was_dark and form.has_intent:
        yield "room lost"
    if is_over and (state.flight, state.room) == ("revoked", "booked") and state.intent in ("cancelled", "expired"):
        yield "half a bundle"


def show(name: str, form: Form, *expected: str) -> None:
    seen, fresh = {State()}, [State()]
    while fresh:
        new = set(successors(form, fresh.pop())) - seen
        seen |= new
        fresh.extend(new)
    found = sorted({fault for state in seen for fault in faults(form, state)})
    print(f"  {name:68}{len(seen):6} states  {'FAILS: ' + '; '.join(found) if found else 'holds'}")
    assert found == sorted(expected)
    assert any(state.train and state.flight == "released" and state.room == "booked" for state in seen)


if __name__ == "__main__":
    BOTH, NEITHER, ROOM, EXPIRED = "both", "neither", "room lost", "both, after the expiry"
    print("Without an intent")
    show("book, and then cancel", Form(has_intent=False), BOTH)
    show("cancel, and then book", Form(has_intent=False, releases_first=True), NEITHER)
    print("Intent, decision and finish")
    show("as built", Form())
    show("a key without an outcome counts as a no", Form(finisher_gives_up=False), BOTH, ROOM)
    show("the decision has no time limit", Form(decision_has_limit=False), BOTH, ROOM)
    show("any booking with the key counts as the decision", Form(decision_names_change=False), NEITHER)
    show("the old booking can be replaced meanwhile", Form(bars_replacements=False), BOTH)
    show("the old booking reads as booked meanwhile", Form(reads_pending=False), "a read shows both")
    show("a revocation of the flight ends the bundle at once", Form(defers_revocation=False), ROOM)
    show("it ends only the flight, even if the change fails", Form(completes_revocation=False), "half a bundle")
    print("The intent as a held replacement")
    for event in "amendment", "lapse", "mark", "suspension", "retirement":
        show(f"which gives way to any {event}", Form(ended_by=(event,)), BOTH, ROOM)
    print("The old partition may be dark from the decision until the expiry")
    show("as built", Form(may_be_dark=True), EXPIRED)
    show("a finish still counts after the expiry", Form(may_be_dark=True, finishes_late=True), EXPIRED, NEITHER)
