"""The types are generated, so a name in the gateway's code could change one that programs import."""

from chimera_client import shapes

RELEASED = """
    AccountStanding AdmitAccount Amend Assurance Book Booking BookingState Change Close Error Feed Hold Json Leg
    LegOption LimitAccount ListBookings Listed Lot Move Movement Operation Outcome PoolCounts PoolRules ReadAccount
    ReadBooking ReadPool Retire RetiredSet Revoke RotateOperator Search SetRules SetValidators Stock SuspendAccount
    Upgrade ValidatorChange Withdraw
"""


def test_every_name_that_was_released_is_kept() -> None:
    assert set(RELEASED.split()) - set(vars(shapes)) == set()
