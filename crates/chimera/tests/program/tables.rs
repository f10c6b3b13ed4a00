//! CSV as people and spreadsheets write it.

use std::sync::{Arc, LazyLock};

use chimera::tables::*;
use chimera_types::{Card, Genesis, Ledger, Network, Secret, SetId, Validator, ValidatorSet};

static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| {
    let secret = Secret::from_seed([1; 32]);
    let card = Card::new("v".into(), "here".into(), "localhost:1".into(), &secret);
    let ledger = |(name, ledger): (&str, u8)| {
        let (id, validators) = (SetId { ledger, epoch: 0 }, vec![Validator { card: card.clone(), weight: 1 }]);
        let set = Arc::new(ValidatorSet { id, validators, min_margin: 1, require_overlap: false });
        Ledger { name: name.into(), operator: secret.identity(), accounts: [].into(), set }
    };
    let ledgers = [("hotel", 0), ("rail", 1)].map(ledger).into();
    let partitions = vec![vec![0], vec![1], vec![0, 1]];
    Network::new(Genesis { format: 1, name: "test".into(), ledgers, partitions, round_trips_ms: [].into() }).unwrap()
});

fn inventory(bytes: &[u8]) -> Result<Vec<String>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let rows = Source::read(file.path()).and_then(|source| parse_inventory(&source, &NETWORK));
    let show = |row: &StockRow| format!("{}|{}|{}|{}", row.ledger, row.pool, row.units, row.partition);
    rows.map(|rows| rows.iter().map(show).collect()).map_err(|error| format!("{error:#}"))
}

#[test]
fn every_way_of_saving_gives_the_same_inventory() {
    let plain = "ledger,pool,units,partition\nhotel,\"Zürich, lake\",0-9,hotel+rail\nrail,IC;1,5-5,rail\n";
    let utf16: Vec<u8> = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        plain,
        &format!("\u{feff}{}", plain.replace('\n', "\r\n")),
        &plain.replace('\n', "\r"),
        "sep=;\nStock, summer;;;\n;;;\nLEDGER;Pool;Units;Partition\n\nHotel;Zürich, lake;0-9;Rail + Hotel\n;;;\nRAIL;\"IC;1\";5-5;rail",
        "units\tnote\tpool\tpartition\tledger\t\n0 – 9\tnew\t Zu\u{308}rich, lake\u{a0}\thotel+rail\thotel\n5-5\t\tIC;1\trail\trail\t\t\n",
        &plain.replace("\nrail,", "\nledger,pool,units,partition\nrail,"),
    ];
    for bytes in texts.iter().map(|text| text.as_bytes()).chain([&utf16[..]]) {
        assert_eq!(inventory(bytes), Ok(vec!["0|Zürich, lake|0-9|2".into(), "1|IC;1|5|1".into()]));
    }
}

#[test]
fn each_error_names_its_row_as_a_spreadsheet_counts() {
    let rows = [
        ("boat,a,0-9,hotel", "there is no ledger \"boat\""),
        ("hotel,,0-9,hotel", "the pool is missing"),
        ("hotel,b,200,hotel", "the units are \"200\"; write a range"),
        ("hotel,c,01-Sep,hotel", "the units are \"01-Sep\", not a rising range"),
        ("hotel,d,\"0-1,199\",hotel", "the units are \"0-1,199\""),
        ("hotel,e,0-65536,hotel", "the units are \"0-65536\""),
        ("hotel,f,0-9,rail", "rail is not a partition of hotel"),
        ("hotel,g,0-9", "there is no partition \"\""),
        ("hotel,Graz, old town,0-9,hotel", "\"hotel\" is under no heading"),
        ("hotel,\"two\nlines\",9-20,hotel+rail", "unit 9 of \"two\\nlines\" is also in row 4"),
    ];
    for ending in ["\n", "\r\n", "\r"] {
        let top = ["Title", "", "ledger,pool,units,partition", "hotel,\"two\nlines\",0-9,hotel", "", ""];
        let lines: Vec<_> = top.into_iter().chain(rows.map(|(row, _)| row)).collect();
        let error = inventory(lines.join(ending).as_bytes()).unwrap_err();
        assert!(error.contains("has 10 errors"), "{error}");
        for (number, (_, problem)) in (7..).zip(rows) {
            assert!(error.contains(&format!("row {number}: {problem}")), "{problem} in {error}");
        }
    }
    assert!(
        inventory(b"ledger,pool,units,partition\nhotel,Z\xfcrich,0-9,hotel")
            .unwrap_err()
            .contains("line 2 is not UTF-8")
    );
    assert!(inventory(b"ledger,pool,units\n").unwrap_err().contains("no header row"));
    assert!(inventory(b"ledger,pool,units,partition,Units\n").unwrap_err().contains("appears twice"));
}

#[test]
fn a_stray_quote_mark_or_a_date_is_an_error_in_its_row() {
    let file = |rows: &str| inventory(format!("ledger,pool,units,partition,note\n{rows}\n").as_bytes());
    for (rows, problem) in [
        ("hotel,A,0-9,hotel,\"sea view\nhotel,B,0-9,hotel,", "a quote mark is never closed"),
        ("hotel,A,0-9,hotel,\"sea view\nhotel,B,0-9,hotel,TV 32\"", "a quote mark is closed only in a later row"),
        ("hotel,A,0-9,hotel,\"sea view\nhotel,B,0-9,hotel,\"garden", "a quote mark is closed only in a later row"),
        ("hotel, \"Graz Double\", 0-9, hotel", "there is a space before the quote mark"),
        ("hotel,\"Graz\" Double,0-9,hotel", "\"Double\" follows a closing quote mark"),
        ("hotel,“Graz Double”,0-9,hotel", "“Graz Double” has curly quote marks"),
        ("hotel,A,01-1940,hotel", "the units are \"01-1940\", which may be a month and a year"),
        ("hotel,A,12-2020,hotel", "the units are \"12-2020\", which may be a month and a year"),
    ] {
        let error = file(rows).unwrap_err();
        assert!(error.contains(&format!("row 2: {problem}")), "{error}");
    }
    let sound = "hotel,TV 32\",1-2000,hotel,\"two\nlines, of \"\"text\"\"\" \nhotel,\"“B”\",\"12-99,100-2020\",hotel";
    assert_eq!(file(sound), Ok(vec!["0|TV 32\"|1-2000|0".into(), "0|“B”|12-2020|0".into()]));
}

#[test]
fn the_checker_reads_the_files_that_the_import_reads() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "\u{feff}Stock\r\nPool;LEDGER;Units;Partition\r\n room ;Hotel;0–3;Rail + Hotel\r\n").unwrap();
    let read = |free| {
        let op = r#"{"op":"read_pool","partition":"hotel+rail","ledger":"hotel","pool":"room"}"#;
        let outcome = format!(r#"{{"status":"ok","height":1,"free":{free},"booked":0}}"#);
        let line = format!(r#"{{"op":{op},"sent_ms":0,"done_ms":1,"outcome":{outcome}}}"#);
        let history = chimera_check::History::read(line.as_bytes()).unwrap();
        chimera_check::check(
            &history,
            &read_listed_stock(&Source::read(file.path()).unwrap()).unwrap(),
            Default::default(),
        )
        .violations()
    };
    assert_eq!((read(4), read(5)), (0, 1));
}

fn topology(text: &str) -> Result<Topology, String> {
    Topology::parse(&Source::new("network", text)).map_err(|error| format!("{error:#}"))
}

#[test]
fn the_built_in_networks_have_all_seven_partitions() {
    for (name, validators) in [("small", 7), ("tessera", 145), ("tessera-flat", 145)] {
        let topology = Topology::load(name).unwrap();
        assert_eq!((topology.seats.len(), topology.partitions().len()), (validators, 7));
        assert_eq!(parse_round_trips(&built_in_round_trips(), &topology.regions()).unwrap().len(), 5);
    }
}

#[test]
fn many_ledgers_are_paired_where_they_share_a_validator() {
    let network = topology("Name;Region;Host;D;C;B;A\nx;EU;h;1;2,0;;\ny;eu;h;0;1;1;0\nz;us;h;;;;7").unwrap();
    assert_eq!(network.ledgers, ["a", "b", "c", "d"]);
    assert_eq!(network.seats[0].weights, [("c".into(), 2), ("d".into(), 1)].into());
    assert_eq!(network.partitions(), [vec![0], vec![1], vec![2], vec![3]]);
    assert_eq!(topology("name,region,a,b\nx,eu,1,0\ny,eu,0,1").unwrap().partitions().len(), 3);
}

#[test]
fn doubtful_networks_are_refused() {
    for (rows, problem) in [
        ("x,eu,1.000", "row 2: the weight in a is \"1.000\""),
        ("x,eu,-1", "row 2: the weight in a"),
        ("x,eu,1\nX,eu,1", "row 3: X is also in row 2"),
        ("../x,eu,1", "row 2: \"../x\" is not a name"),
        ("x,eu,0", "row 2: x has no weight"),
        ("", "has no validator"),
    ] {
        let error = topology(&format!("name,region,a\n{rows}")).unwrap_err();
        assert!(error.contains(problem), "{error}");
    }
}

#[test]
fn half_a_matrix_of_round_trips_is_enough() {
    let source = Source::new("trips", "region,eu,us\nEU,1,80\nus,,");
    let trips = parse_round_trips(&source, &["eu", "us"].into()).unwrap();
    assert_eq!((trips["us"]["eu"], trips["eu"]["eu"], trips["us"]["us"]), (80, 1, 0));
    let error = parse_round_trips(&source, &["eu", "ap"].into()).unwrap_err();
    assert!(error.to_string().contains("no figure between ap and eu"));
}

#[test]
fn a_pools_rows_give_its_rules_together() {
    let rules = |rows: &str| {
        let text = format!("ledger;pool;units;partition;Shared;min_pools;sell_until_ms\n{rows}");
        let rows = parse_inventory(&Source::new("rules", &text), &NETWORK).map_err(|error| format!("{error:#}"))?;
        Ok::<_, String>(Vec::from_iter(rows.iter().map(|row| serde_json::to_string(&row.rules()).unwrap())))
    };
    let sound = "hotel;a;0-4;hotel;TRUE;;\nhotel;a;5-9;hotel+rail;yes;2,00;1970-01-01T01:00:01+01:00\nhotel;b;0-9;hotel\nhotel;c;0-9;hotel;no";
    assert_eq!(
        rules(sound).unwrap(),
        [
            r#"{"shared":true,"min_pools":2,"sell_until_ms":1000}"#,
            "null",
            "null",
            r#"{"shared":false,"min_pools":null,"sell_until_ms":null}"#
        ]
    );
    for (rows, problem) in [
        ("hotel;a;0-4;hotel;true\nhotel;a;5-9;hotel;false", "row 3: an earlier row gives this pool another shared"),
        ("hotel;a;0-4;hotel;maybe", "row 2: shared is \"maybe\""),
        ("hotel;a;0-4;hotel;;32", "row 2: min_pools takes 1 to 31"),
        ("hotel;a;0-4;hotel;;;1,815E+12", "row 2: sell_until_ms is \"1,815E+12\""),
        ("hotel;a;0-4;hotel;;;2027-07-14 08:00", "a time with its offset"),
        ("hotel;a;0-4;hotel;;;2027-07-14 14:00-18:00", "a time with its offset"),
        ("hotel;a;0-4;hotel;;;2027-07-14 09:00-11:00", "a time with its offset"),
        ("hotel;a;0-4;hotel;;;2027-07-14 22:00-06:00", "a time with its offset"),
        ("hotel;a;0-4;hotel;;;2027-07-14 09-11", "a time with its offset"),
    ] {
        assert!(rules(rows).unwrap_err().contains(problem), "{rows}");
    }
    for time in ["2027-07-14T00:00-05:00", "2027-07-14 00:00:00-05:00", "2027-07-14 09:00+11:00"] {
        assert!(rules(&format!("hotel;a;0-4;hotel;;;{time}")).is_ok(), "{time}");
    }
}

#[test]
fn rows_above_the_header_are_no_titles() {
    let sorted =
        "Stock, summer, 2027\nhotel,a,0-9,hotel\nhotel,b,9-0,hotel\nledger,pool,units,partition\nrail,c,0-9,rail";
    let error = inventory(sorted.as_bytes()).unwrap_err();
    assert!(error.contains("2 errors\n  row 2: it is above the header in row 4") && error.contains("row 3"), "{error}");
    assert!(topology("a,eu,1\nname,region,rail\nx,eu,1").unwrap_err().contains("row 1: it is above the header"));
    assert!(topology("Validators, 2027\nname,region,rail\nx,eu,1").is_ok());
}

#[test]
fn a_rule_is_never_dropped_or_read_in_another_unit() {
    let rules = |headings: &str, cells: &str| {
        let text = format!("ledger,pool,units,partition,{headings}\nhotel,a,0-9,hotel,{cells}");
        let rows = parse_inventory(&Source::new("rules", &text), &NETWORK).map_err(|error| format!("{error:#}"))?;
        Ok::<_, String>(serde_json::to_string(&rows[0].rules()).unwrap())
    };
    let sound = rules("Max per account,Min-Pools,Sell until", "3,2,1815544800000.0");
    assert_eq!(sound.unwrap(), r#"{"min_pools":2,"sell_until_ms":1815544800000,"max_per_account":3}"#);
    let extra = Source::new("rules", "ledger,pool,units,partition,Price,Note\nhotel,a,0-9,hotel,80,new");
    assert_eq!(parse_inventory(&extra.ignoring(&["PRICE".into()]), &NETWORK).unwrap()[0].rules(), None);
    for (headings, cells, problem) in [
        ("sell_until_ms", "1815544800", "write milliseconds since 1970"),
        ("cancel_until_ms", "46582", "write milliseconds since 1970"),
        ("sell_until_ms", "20270714080000", "write milliseconds since 1970"),
        ("cancel_until_ms", "202707140800", "write milliseconds since 1970"),
        ("sell_until_ms", "14072026080000", "write milliseconds since 1970"),
        ("sell_until_ms", "07142027080000", "write milliseconds since 1970"),
        ("sell_until_ms", "270714080000", "write milliseconds since 1970"),
        ("sell_until_ms", "0270714080000", "write milliseconds since 1970"),
        ("sell_until_ms", "5012020080000", "the digits of 2020-01-05T08:00:00"),
        ("sell_until_ms", "7142027080000", "the digits of 2027-07-14T08:00:00"),
        ("cancel_until_ms", "2027714080000", "the digits of 2027-07-14T08:00:00"),
        ("cancel_until_ms", "2027071480000", "the digits of 2027-07-14T08:00:00"),
        ("min_pools,Min pools", "2,3", "appears twice"),
    ] {
        assert!(rules(headings, cells).unwrap_err().contains(problem), "{headings}");
    }
    for heading in
        ["limit per customer", "min stay", "max_per_acount", "max hold", "sell until (utc)", "shared bathroom"]
    {
        let error = rules(heading, "1").unwrap_err();
        assert!(error.contains(&format!("--ignore-column {heading:?}")), "{error}");
    }
}

#[test]
fn a_written_inventory_is_read_as_it_was() {
    let pools = [" ", " Room", "\"Room\"", "Room", "Room ", "a\nb,c,d,e", "x y", "x\u{a0}y", "“B”"];
    let lots = pools.map(|pool| {
        (
            chimera_types::PartitionId::listed(0),
            chimera_ops::Lot { pool: pool.into(), units: "10-1999".parse().unwrap() },
        )
    });
    let read = inventory(&write_inventory(&NETWORK, "hotel", &lots).unwrap());
    assert_eq!(read, Ok(pools.map(|pool| format!("0|{pool}|10-1999|0")).into()));
}

#[test]
fn a_row_that_is_only_for_one_command_is_passed_over_by_the_other() {
    let lot = |units: &str| {
        [(NETWORK.base_chain(0), chimera_ops::Lot { pool: "Room".into(), units: units.parse().unwrap() })]
    };
    let (file, [both, stocked, reopened]) = (tempfile::NamedTempFile::new().unwrap(), ["0-1", "2-3", "4-5"].map(lot));
    let sections = [(None, &both[..]), (Some(Step::Import), &stocked), (Some(Step::Reopen), &reopened)];
    std::fs::write(&file, write_closed_inventory(&NETWORK, "hotel", &sections).unwrap()).unwrap();
    let units = |step| {
        let rows = parse_inventory_for(step, &Source::read(file.path()).unwrap(), &NETWORK).unwrap();
        Vec::from_iter(rows.iter().map(|row| row.units.to_string()))
    };
    assert_eq!([Step::Import, Step::Reopen].map(units), [["0-1", "2-3"], ["0-1", "4-5"]]);
    let error = inventory(b"ledger,pool,units,partition,only_for\nhotel,Room,0-1,hotel,stock").unwrap_err();
    assert!(error.contains("write import, reopen or nothing"), "{error}");
}

#[test]
fn two_names_that_look_the_same_are_an_error_unless_one_is_a_json_string() {
    let with = |other: &str, encoding| {
        let rows = format!("hotel,L'Été 2/07-14,0-9,hotel\nhotel,{other},0-9,hotel,{encoding}");
        inventory(format!("ledger,pool,units,partition,pool_encoding\n{rows}").as_bytes())
    };
    for lookalike in [
        "L'Été\u{a0}2/07-14",
        "L'Été\u{202f}2/07-14",
        "L'Été  2/07-14",
        "L'Été\t2/07-14",
        "\u{feff}L'Été 2/07-14\u{200b}",
        "L'É\u{ad}té 2/\u{200e}07-14",
        "L’Été 2/07-14",
        "L'Été ２/07–14",
    ] {
        let error = with(lookalike, "").unwrap_err();
        assert!(error.contains("has 1 error") && error.contains("looks like row"), "{error}");
        let as_json = format!("\"\"{}\"\"", serde_json::to_string(lookalike).unwrap());
        assert_eq!(with(&as_json, "json").unwrap().len(), 2);
    }
    for other in ["L'Ete 2/07-14", "L'Été2/07-14", "l'été 2/07-14"] {
        assert_eq!(with(other, "").unwrap().len(), 2);
    }
}

fn counts(text: &str) -> Result<Vec<Option<Count>>, String> {
    let rows = parse_inventory(&Source::new("counts", text), &NETWORK).map_err(|error| format!("{error:#}"))?;
    Ok(rows.iter().map(|row| row.count).collect())
}

#[test]
fn counts_are_read_as_spreadsheets_save_them_alone_or_beside_units() {
    let right = [Some(18), Some(0), None].map(|units| Some(Count { units, version: 20270714083000 }));
    for text in [
        "ledger,pool,capacity,version\nhotel,a,18,#\nhotel,b,0,#\nhotel,c,lift,#",
        "Counts;;;\r\nVersion;Capacity;Pool;Ledger\r\n#,00;18,00;a;Hotel\r\n;;;\r\n#;0,0;b;hotel\r\n#; LIFT ;c;hotel\r\n",
        "ledger,pool,units,partition,capacity,version\nhotel,a,,,18.0,#\nhotel,b,,hotel,0,#\nhotel,c,,,lift,#",
    ] {
        assert_eq!(counts(&text.replace('#', "20270714083000")), Ok(right.into()));
    }
    let mixed = "ledger,pool,units,partition,capacity,version\nhotel,a,0-9,hotel,,7\nhotel,b,,,3,7";
    assert_eq!(counts(mixed), Ok(vec![None, Some(Count { units: Some(3), version: 7 })]));
    let own = Source::new("counts", "ledger,pool,units,partition,capacity\nhotel,a,0-9,hotel,2 adults");
    assert_eq!(parse_inventory(&own.ignoring(&["capacity".into()]), &NETWORK).unwrap()[0].count, None);
}

#[test]
fn a_count_that_could_be_misread_is_an_error_that_names_its_cause() {
    let short = |row| format!("ledger,pool,capacity,version,shared\nhotel,z,1,1,\nhotel,{row}");
    let long = |row| format!("ledger,pool,units,partition,capacity,version\nhotel,z,0-9,hotel,,\nhotel,{row}");
    for (text, cause) in [
        (short("a,,1"), "row 3: the capacity is missing"),
        (short("a,-1,1"), "row 3: capacity is \"-1\""),
        (short("a,1.200,1"), "row 3: capacity is \"1.200\""),
        (short("a,2.5,1"), "row 3: capacity is \"2.5\""),
        (short("a,65537,1"), "row 3: capacity is \"65537\""),
        (short("a,1,"), "row 3: the version is missing"),
        (short("a,1,2.02707E+13"), "row 3: version is \"2.02707E+13\""),
        (short("a,1,9007199254740992"), "row 3: version is"),
        (short("a,1,1,false"), "row 3: a pool with a capacity must be shared"),
        (short("z,2,2"), "row 3: \"z\" is also in row 2"),
        (long("z,,,2,2"), "row 3: \"z\" is also in row 2"),
        (long("a,0-9,,2,2"), "row 3: a row has units or a capacity"),
        (long("a,,hotel+rail,2,2"), "row 3: a capacity is for all partitions together"),
        ("ledger,pool,capacity\nhotel,a,1".into(), "needs a column version"),
        ("ledger,pool,count,version\nhotel,a,1,1".into(), "or with ledger, pool, capacity"),
    ] {
        let error = counts(&text).unwrap_err();
        assert!(error.contains(cause), "{text}: {error}");
    }
}
