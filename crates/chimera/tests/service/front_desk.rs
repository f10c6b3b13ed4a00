//! What the commands tell an operator about its units and guests is so.

use crate::site::*;

#[test]
fn a_withdrawal_or_a_move_that_finds_too_few_says_where_the_others_are() {
    let site = Site::up(&["a"]);
    site.write(
        "suites.csv",
        "ledger,pool,units,partition,shared\nhotel,suite,0-1,hotel,true\nhotel,suite,2-9,hotel+rail,",
    );
    site.run("hotel", "stock import suites.csv").ok();
    let withdraw = |words| site.run("hotel", &format!("withdraw --ledger hotel --partition hotel suite {words}"));
    let told = |ran: crate::common::Ran| ran.err.lines().find(|line| line.starts_with("  ")).map(str::to_owned);
    let free = |units| Some(format!("  suite: {units} free in hotel+rail"));
    assert_eq!(told(withdraw("--count 1").ok()), None);
    assert_eq!(told(withdraw("--count 3").ok()), free("8 units"));
    assert_eq!(told(withdraw("--count 3").exits(3)), free("8 units"));
    assert_eq!(told(withdraw("--units 1-2").exits(3)), free("1 unit"));
    assert_eq!(told(withdraw("--units 0-1").exits(3)), None);
    let moved = site.run("hotel", "move --ledger hotel --from hotel+rail --to hotel home").exits(3);
    assert_eq!(told(moved), None, "they are where they were to go");
}

#[test]
fn the_guests_are_listed_beside_a_dead_partner() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.book("anna");
    site.book("ben");
    site.run("account", "book --key later --replaces ben --hold-ms 600000 hotel=keep0 rail:seat").ok();
    site.kill("r");
    for command in ["bookings --ledger hotel room", "revoke --ledger hotel room --dry-run"] {
        let ran = site.run("hotel", command).ok();
        assert!(ran.out.starts_with("anna of marketplace is booked in hotel+rail"), "{ran:?}");
        assert!(ran.out.contains("later of marketplace, a change of ben, is held"), "{ran:?}");
        assert!(ran.err.contains("Not every ledger of hotel+rail answers"), "{ran:?}");
        site.run("hotel", "partners leave rail --ledger hotel").ok();
    }
    let feed = site.run("hotel", "feed --ledger hotel --timeout 1");
    assert!(feed.code != 0 && feed.err.contains("--accept-overlap"), "{feed:?}");
    assert!(site.run("hotel", "feed --ledger hotel --accept-overlap").ok().out.contains("anna"));
}
