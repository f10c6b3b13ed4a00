//! A first booking that a ledger is known to refuse moves nothing.

use super::*;

fn free_at_home(net: &Net, ledger: &str) -> usize {
    let read = json!({"op": "read_pool", "partition": ledger, "ledger": ledger, "pool": "seats"});
    operate(net, ledger, read)["free"].as_array().unwrap().len()
}

#[test]
fn a_first_booking_opens_nothing_while_suspended_and_pulls_nothing_beyond_its_limit() {
    let net = up("1");
    let account = ask(&net, 0, bundle("room", "bus"))["certificate"]["author"]["account"].clone();
    let suspend = json!({"op": "suspend_account", "key": "x", "ledger": "rail", "account": account, "suspended": true});
    operate(&net, "rail", suspend);
    assert_eq!(ask(&net, 0, bundle("suspended", "hotel+rail"))["error"]["code"], "unauthorized");
    operate(
        &net,
        "hotel",
        json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": account, "max_units": 0}),
    );
    assert_eq!((free_at_home(&net, "hotel"), has_opened(&net, "hotel+rail")), (100, false));

    assert_eq!(ask(&net, 0, bundle("limited", "air+hotel"))["status"], "refused");
    assert_eq!([free_at_home(&net, "air"), free_at_home(&net, "hotel")], [100, 100]);
}
