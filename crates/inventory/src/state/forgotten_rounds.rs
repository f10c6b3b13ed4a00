//! A recovered base chain may have forgotten rounds of a cap. It is told of the last, and begins a later one.

use chimera_ops::wire::PoolDigest;

use crate::policy::quotas::{News, Round};
use crate::state::side::Side;

impl Side {
    pub(super) fn recall_round(&mut self, digest: &PoolDigest, round: Round, news: &News) {
        let pool = self.pools.find(digest).filter(|_| self.summary.rules.recalls_forgotten_rounds());
        let Some((pool, own)) = pool.and_then(|pool| Some((pool, self.summary.v2.quotas.round(pool)?))) else { return };
        if matches!(news, News::Begin) && own > round {
            self.tell(self.base, (pool, own), News::Report(self.partition, 0));
        } else if self.partition == self.base && news.is_for_base() && round > own {
            let later = round.max(self.summary.v2.quotas.newest_round).saturating_add(1).max(self.pools.time_ms);
            self.peers().into_iter().chain([self.base]).for_each(|to| self.tell(to, (pool, later), News::Begin));
        }
    }
}
