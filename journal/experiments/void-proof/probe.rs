#[test]
fn probe_void_proof() {
    use hearth_core::rules::{Terms, admit_from};
    for vouched in [false, true] {
        let mut host = Host::new();
        host.is_unaudited = true;
        host.keep(
            "owner",
            Action::Ban {
                member: did("ann"),
                on: true,
            },
        );
        host.back_up();
        let kept = host.keep(
            "mod/stolen",
            Action::Ban {
                member: did("ann"),
                on: false,
            },
        );
        host.restore();
        host.replace_key();
        host.keep("owner", Action::SetName { name: "x".into() });
        let mut run = kept.written.run.clone();
        if vouched {
            let grounds = Grounds::vouched(
                &device("mod/stolen"),
                kept.written.id,
                kept.attestations.clone(),
            );
            run = grounds
                .apply(&run, &Run::open(&run).unwrap(), host.trust())
                .unwrap()
                .unwrap();
        }
        let terms = Terms {
            rules: 7,
            now_ms: host.now_ms,
        };
        let answers = admit_from(
            &mut host.ledger,
            &Run::open_admitted(&run).unwrap(),
            terms,
            true,
        );
        println!("PROBE {vouched} {answers:?} {:?}", host.standing("ann"));
    }
}
