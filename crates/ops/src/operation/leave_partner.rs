//! `leave_partner` ends a ledger's sales with another, and needs nothing of that one.

use chimera_types::Rules;

use super::prelude::*;

bodies! {
    /// Takes a partner off the ledger's list. Their partitions take no more bookings, and the ledger's free units there go
    /// to its base chain. Bookings stand. `allow_partners` undoes it.
    pub struct LeavePartner {
        pub key: String,
        pub ledger: String,
        pub partner: String,
    }
}

forms! {
    pub struct LeavePartnerBody {
        pub partner: super::Partner,
    }
}

impl Json for LeavePartner {
    fn check(&self) -> Checked {
        Ok(())
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        base_chain(network, &self.ledger)
    }
}

impl Write for LeavePartner {
    fn compile(&self, network: &Network, _: Option<Salt>) -> Result<Body, OpError> {
        let partner = ledger_named(network, "partner", &self.partner)?;
        if network.ledger_named(&self.ledger) == Some(partner) {
            return Err(OpError::invalid("partner", "a ledger can't leave itself"));
        }
        Ok(Body::LeavePartner(Box::new(LeavePartnerBody { partner: (partner, network.charter_id(partner)) })))
    }
}

impl Form for LeavePartnerBody {
    fn work(&self) -> usize {
        POLICY_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        site.is_base_chain()
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.opens_sides()
    }

    fn reach(&self) -> Reach {
        Reach::Policy
    }
}
