//! Every wait of a replica, in one table. The test below has the order that they need.
//!
//! What an operator can set is in [`crate::Timing`], and waits that follow its `timeout` are multiples of it. Estimates of
//! what a byte or a unit of work costs aren't waits, and stand where they are used.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// How often a replica looks at its timeouts: while anything is outstanding, while blocks wake it anyway, and otherwise.
pub const BUSY_STEP: Duration = ms(25);
pub const RELAXED_STEP: Duration = ms(75);
pub const IDLE_STEP: Duration = ms(250);

// Convoys.

/// The least time between a captain's convoys. It doubles up to the second while voters are short of CPU.
pub const BEAT: Duration = ms(12);
pub const BEAT_MAX: Duration = ms(110);
/// For how long a captain keeps apart a ledger or partition that has held up a convoy, and avoids a failed aggregator: at
/// first, and at most.
pub const LATE_FOR: [Duration; 2] = [ms(2_000), ms(60_000)];
/// Between the blocks that a captain lists for a dark ledger's partitions.
pub const SCOUT_INTERVAL: Duration = ms(300);
/// Between a process's questions for the term of an anchor's base chain. Changes come unasked for three times as long.
pub const REIGN_RENEWAL: Duration = ms(5_000);

// Failure detection.

/// Between a busy leader's heartbeats.
pub const HEARTBEAT: Duration = ms(50);
/// Between those for a standby, while proposals reach it as signs of life.
pub const STANDBY_HEARTBEAT: Duration = ms(250);
/// So a standby has a sign of life this often.
pub const STANDBY_PROMISED: Duration = ms(75);
/// On one host its proposals are held back, and those few heartbeats are all that it has.
pub const SHARED_STANDBY_PROMISED: Duration = STANDBY_HEARTBEAT.saturating_add(HEARTBEAT);
/// Between an idle leader's, and what it promises of them, so that one lost heartbeat doesn't matter.
pub const IDLE_HEARTBEAT: Duration = ms(500);
pub const IDLE_HEARTBEAT_PROMISED: Duration = ms(1_200);
/// A new leader has every member's report, connections to make and blocks to hand out. So for the first time after its
/// first heartbeat, the next may come later by the second.
pub const TAKEOVER: [Duration; 2] = [ms(1_000), ms(400)];
/// A leader that has made no block for this long says that it is *dormant*, and then beats only for those who ask.
pub const DORMANT_AFTER: Duration = ms(1_500);
/// A replica that its leader wakes sends no routine status or probe for this long. After a lone booking it needs none.
pub const WAKING: Duration = ms(2_000);
/// A leader is busy for this long after a block.
pub const BUSY_FOR: Duration = ms(1_000);
/// How long anything may be overdue before its sender is suspected. It grows when everyone is slow.
pub const MARGIN_MIN: Duration = ms(100);
pub const MARGIN_MAX: Duration = ms(2_000);
/// Peers can make it that long at most. A replica's own stalls count up to this length, for twice as long a margin.
pub const OWN_STALL_MAX: Duration = ms(4_000);
/// The same for the stalls that leaders have in common, while nothing is decided.
pub const COMMON_STALL_MAX: Duration = ms(30_000);
/// A starved replica does its periodic chores up to this many times less often.
pub const SLOWDOWN_MAX: u32 = 16;
/// A leader's heartbeats may be as late as its margin exceeds this.
pub const BEATS_SLOWED_FROM: Duration = ms(500);
/// The most that a leader can make its members' margin, and for how long after its heartbeat.
pub const ANNOUNCED_MARGIN_MAX: Duration = ms(1_000);
pub const ANNOUNCEMENT_LIFETIME: Duration = ms(2_000);
/// Two leaders within this time that had only stalled show that the margin is too short.
pub const MISJUDGMENT_LIFETIME: Duration = ms(10_000);
/// A leader that keeps its pace for this long after a decision shows that the long stalls of the last ones are over.
pub const STEADY_AFTER: Duration = ms(2_000);
/// How long a peer stays suspected after the last probe or broken connection.
pub const SUSPICION_LIFETIME: Duration = ms(3_000);
/// How long the lateness of an answer counts, and how long a leader's stall takes to be forgotten by half.
pub const SAMPLE_LIFETIME: Duration = ms(4_000);
pub const STALL_HALF_LIFE: Duration = ms(5_000);
/// Between a replica's routine statuses and probes.
pub const PROBE_INTERVAL: Duration = ms(1_000);
/// A leader that answers this much later than others, several times in a row, is slow.
pub const SLOW_BY: Duration = ms(120);

// Between processes.

/// Between a process's pulses, and how long a peer may send none before it counts as silent.
pub const PULSE: Duration = ms(1_000);
pub const PULSE_SILENCE: Duration = ms(2_500);
/// Once silent validators have sent none for this long, no shift finds out anew that their ledger is dark.
pub const DARK_AFTER: Duration = ms(1_500);
/// Between an awake replica's digests.
pub const DIGEST_INTERVAL: Duration = ms(5_000);
/// How long a replica must have been dormant before another digest than its own wakes it.
pub const DOUBTED_AFTER: Duration = ms(2_000);
/// How long digests are kept for a follower that sends no pulse.
pub const FOLLOWER_FORGOTTEN_AFTER: Duration = ms(60_000);
/// How long one replica's upkeep may hold up the next one's.
pub const SHIFT_MAX: Duration = ms(2_000);
/// Between changes of the room for upkeep. It shrinks if its own workers, or peers with their links' jitter, answer this late.
pub const ROOM_REVIEW: Duration = ms(50);
pub const CALL_LATE_BY: Duration = ms(5);
pub const PEER_LATE_BY: Duration = ms(15);
/// A partition that has been awake for this long with no commit is stuck. It then has one in at most so many slices of time.
pub const STUCK_AFTER: Duration = ms(4_000);
pub const SLICE: Duration = ms(1_500);
pub const SLICES_MAX: u32 = 64;
/// How long a ledger's housekeeping waits in a stalled partition before it calls for an election. It can't wait for ever,
/// since nobody can have pulled units on their way, and nothing tells the partition that they are wanted.
pub const HOUSEKEEPING_WAIT: Duration = ms(30_000);
/// How long after a client's last sign it is still taken to wait.
pub const CLIENT_WAITS_FOR: Duration = ms(10_000);

// The overlay.

/// How long a replica that missed a block is sent the next ones directly. It doubles at each relapse.
pub const DIRECT_FEED_MIN: Duration = ms(400);
pub const DIRECT_FEED_MAX: Duration = ms(256_000);
/// How long decided proposals are kept for those who missed them.
pub const PROPOSAL_LIFETIME: Duration = ms(2_000);
/// Members that were heard this long before a view began count as present in it.
pub const PRESENT_AT_START: Duration = ms(500);
/// A standby that the leader hasn't heard for this long is absent.
pub const STANDBY_SILENCE: Duration = ms(3_000);
/// Those who have been absent for this long, or at most twice as long, are sent no more blocks.
pub const GONE_AFTER: Duration = ms(500);
/// How much sooner than an aggregator a neighbour must have been heard, to take its place at the start of a view.
pub const HEAD_START: Duration = ms(25);
/// An aggregator that fails this soon after its trial doubles the next one's.
pub const RELAPSE_WITHIN: Duration = ms(5_000);
/// Between a busy leader's probes of each aggregator and its neighbours.
pub const SURVEY_INTERVAL: Duration = ms(100);
/// An aggregator that usually answers this much later than a neighbour is replaced, and standbys make up for a voter whose
/// votes usually come this much later than its region's.
pub const SLUGGISH_BY: Duration = ms(7);
/// How long such an aggregator's successor stays at least. It doubles each time, since the work may be what makes it slow.
pub const AGGREGATOR_TENURE_MIN: Duration = ms(4_000);
/// How long every standby votes after a stall.
pub const ALL_VOTE_FOR: Duration = ms(1_000);
/// How long an aggregator may hold back a standby's blocks. Waking for each block costs more than executing it.
pub const HOLD: Duration = ms(300);

// The proposer.

/// How long after a block with entries an empty one keeps the promise of more.
pub const TAIL_DELAY: Duration = ms(100);
/// The longest round of votes for which a base chain lets pulls gather. Queues can add half as much.
pub const GATHERING_MAX: Duration = ms(100);
/// Polkas are measured against the best of the last one or two such windows, and that may be this much later than the
/// genesis's round trips at most.
pub const BASELINE_WINDOW: Duration = ms(5_000);
pub const BASELINE_MAX: Duration = ms(20);
/// Polkas may be this much later than the best before the pace slows. Separate machines have more jitter, and on one host
/// every block takes cores from all.
pub const QUEUE_IGNORED: Duration = ms(12);
pub const SHARED_QUEUE_IGNORED: Duration = ms(3);
/// The most that a busier partition adds to the time between this one's blocks, so that a flood there costs little here.
pub const GIVING_WAY_MAX: Duration = ms(25);
/// What large blocks add to the margin, at least.
pub const BULKY_MARGIN: Duration = ms(350);
/// A polka that is this much later than the round trip shows that blocks are queued on some link.
pub const CONGESTED_BY: Duration = ms(240);
/// Their lateness says nothing about the validators once they have had no block for this long.
pub const QUEUE_LIFETIME: Duration = ms(4_000);
/// Validators verify a decision, and record it, at least this often. So do gateways.
pub const SETTLE_INTERVAL: Duration = ms(800);

// The pacemaker.

/// How long a view may go without progress, or leave an entry out, before any back-off. `patience` is the timeout, and
/// more when everyone is slow. A certificate is awaited for as long before a ledger goes solo.
pub fn progress_deadline(patience: Duration) -> Duration {
    patience * 3 / 2
}
/// A view that works takes one doubling off that deadline in this time.
pub const BACKOFF_DECAY: Duration = ms(3_000);
/// Between repeats of a timeout vote. It grows with each.
pub const TIMEOUT_REPEAT_MIN: Duration = ms(150);
pub const TIMEOUT_REPEAT_MAX: Duration = ms(1_000);
/// How long the same validators collect the repeats.
pub const COLLECTORS_TURN: Duration = ms(2_000);
/// How long a collector counts a timeout vote. Those of different minorities, long apart, must not add up.
pub const TIMEOUT_LIFETIME: Duration = ms(1_500);
/// How long own business may put off a solo ledger's vote to be joint again.
pub const SOLO_WORK_MAX: Duration = ms(2_000);
/// How long a leader stays before it gives way to a better placed one, and to one that is as well placed.
pub const TENURE_MIN: Duration = ms(10_000);
pub const TENURE: Duration = ms(60_000);
/// A leader whose heartbeats go out this late on average is crowded, and gives way to one that is as well placed. No
/// heartbeat counts for more than the second figure, so a few stalls never do.
pub const CROWDED_BY: [Duration; 2] = [ms(7), ms(20)];
/// How long a leader that was evicted, or left early, gets no handoff. It doubles at each eviction.
pub const BAN_MIN: Duration = ms(20_000);
pub const BAN_MAX: Duration = ms(3_600_000);

// Votes and quorums.

/// How long one ledger's 2a quorum waits for the others', so that in good times there is one quorum to verify.
pub const PARTIAL_DELAY: Duration = ms(150);
/// How long the votes on a block, and on a snapshot, are kept without a quorum.
pub const TALLY_LIFETIME: Duration = ms(60_000);
pub const SNAPSHOT_TALLY_LIFETIME: Duration = ms(600_000);
/// Between the sweeps that drop old tallies.
pub const TALLY_SWEEP_INTERVAL: Duration = ms(250);
/// How long each false signature counts against its sender. A correct aggregator passes on a false sum for each block
/// in flight, until it has found the voter at fault.
pub const FALSEHOOD_PENALTY: Duration = ms(200);
/// Before a replica asks for the other ledgers' decisions, which usually follow sooner.
pub const VERDICT_QUESTION_DELAY: Duration = ms(100);
/// Between its questions, and how long each is kept until it can be answered.
pub const VERDICT_QUESTION_INTERVAL: Duration = ms(500);
pub const VERDICT_QUESTION_LIFETIME: Duration = ms(1_200);
/// Between repeats of the vote on a snapshot that isn't certified.
pub const SNAPSHOT_VOTE_INTERVAL: Duration = ms(2_000);
/// Between the weighings of what a partner has made a replica hold, each of which walks the whole tree.
pub const WEIGHING_INTERVAL: Duration = ms(2_000);
/// How long the latest votes may lie before other records. Damage to those would look as if it had taken later votes.
pub const VOTES_BURIED_MAX: Duration = ms(1_000);

// The mempool.

/// How long a leader keeps a peer's entry. The sender offers it again if it still matters.
pub const QUEUED_ENTRY_LIFETIME: Duration = ms(5_000);
/// How long a leader keeps an entry back for an import. Pulled units are kept for their booking about as long.
pub const IMPORT_AWAITED_FOR: Duration = ms(1_000);
/// A sender whose oldest entry has waited this long has a backlog, which its payments pass.
pub const BACKLOG_FROM: Duration = ms(40);
/// Every validator of a ledger carries the same entries, so each gives the leader time to carry its own.
pub const CARRY_DELAY: Duration = ms(400);
/// The least and the most time over which the others then take their turns.
pub const CARRY_SPREAD: Duration = ms(2_000);
pub const CARRY_SPREAD_MAX: Duration = ms(30_000);
/// Beside another account, the busiest is slowed while validators are this far behind, and a flood while they are the second.
pub const THROTTLED_FROM: Duration = ms(20);
pub const FLOOD_HELD_FROM: Duration = ms(4);
/// The time over which an account's present rate is taken.
pub const ACCOUNT_RATE_SPAN: Duration = ms(1_000);
/// How long an account counts as active after one of its batches was ordered.
pub const ACCOUNT_ACTIVE_FOR: Duration = ms(2_000);
/// A flow may save up its rate for this long, which covers the time between blocks.
pub const THROTTLE_SAVINGS: Duration = ms(40);

// Statuses, followers and reads.

/// The least time between the statuses that one peer is sent unasked.
pub const PROMPT_INTERVAL: Duration = ms(200);
/// Between renewals of a subscription, and how long a follower's lasts.
pub const RENEWAL_INTERVAL: Duration = ms(500);
pub const FOLLOWER_LEASE: Duration = ms(3_000);
/// A validator pays a pairing for each decision that it is sent, so it stops following soon after its last read.
pub const READER_LEASE: Duration = ms(750);
/// A proposal is relayed before it is executed. One that isn't executed by then is left for the follower to fetch.
pub const EXTRACT_WAIT_MAX: Duration = ms(1_000);
/// How long a validator keeps an extract that it serves in slices, after the last question for it.
pub const LONG_EXTRACT_KEPT: Duration = ms(10_000);
/// How long a follower takes no proposals from a validator that has sent a false or incomplete extract.
pub const EXTRACT_DISTRUST: Duration = ms(30_000);
/// How long it prefers others to a feeder that has sent it too few.
pub const FEEDER_LEFT_FOR: Duration = ms(30_000);
/// How often a read's round also asks those who have stopped answering.
pub const RECALL_INTERVAL: Duration = ms(2_000);
/// How long a process lets reads gather after a round, for each validator that it has asked, and at most.
pub const REST_PER_QUESTION: Duration = Duration::from_micros(250);
pub const ROUND_REST_MAX: Duration = ms(25);
/// How long a gateway keeps a convoy's block: one with news of its own parties, so that it may share a pairing, and any other, for
/// the next list of tips. That must be under the second within which all replicas are promised to know a decision.
pub const PARCEL_KEPT: [Duration; 2] = [ms(25), ms(900)];
/// How long after its round trip an answer is overdue.
pub const ANSWER_LATE_BY: Duration = ms(100);
/// How long after the last read a replica still asks.
pub const READER_ACTIVE_FOR: Duration = ms(10_000);
/// How long after the last read a validator still follows decisions closely.
pub const READER_RECENT_FOR: Duration = ms(500);

// Catching up and rejoining.

/// Proposals that are still asked for this long after they were sent again are taken for lost.
pub const RESENT_LOST_AFTER: Duration = ms(2_000);
/// Before a missing block is fetched, since a quorum often overtakes its block by a moment.
pub const FETCH_GRACE: Duration = ms(10);
/// The same while proposals are coming. The next few are probably queued, and fetching them would lengthen the queue.
pub const FEED_PATIENCE: Duration = ms(150);
/// A replica that fetches hears from validators more often than this, unless they are gone.
pub const IN_TOUCH_FOR: Duration = ms(5_000);
/// How long a peer has to answer a fetch.
pub const FETCH_TIMEOUT: Duration = ms(750);
/// What the size of an answer can add to that, and to the waits for headers and lost blocks, while none of it arrives.
pub const TRANSFER_MAX: Duration = ms(24_000);
/// How long a wait that was prolonged for an arriving answer outlasts that. It covers the gap between two messages.
pub const ARRIVAL_GAP: Duration = ms(500);
/// The least and the most time for which a replica stays with one source, however well that answers.
pub const SOURCE_TURN: [Duration; 2] = [ms(1_500), ms(10_000)];
/// The pause after an answer that didn't help.
pub const FETCH_RETRY_DELAY: Duration = ms(50);
/// How long a relay keeps a question for a block that it is still fetching itself.
pub const PARKED_FOR: Duration = ms(300);
/// How long a peer has to send headers.
pub const HEADERS_TIMEOUT: Duration = ms(500);
/// How long a peer has to supply a lost block.
pub const REPAIR_TIMEOUT: Duration = ms(750);
/// How long a peer has to send a snapshot's piece.
pub const PIECE_TIMEOUT: Duration = ms(1_000);
/// A refusal carries a whole list of pieces, so asking for one that nobody has must not spin.
pub const PIECE_REFUSAL_PAUSE: Duration = ms(100);
/// With no piece for this long, peers have probably moved on to a newer snapshot.
pub const DOWNLOAD_STALL: Duration = ms(4_000);
/// How long a peer has to offer its snapshot to a replica that has diverged.
pub const OFFER_TIMEOUT: Duration = ms(500);
/// How long a ledger must have made no progress before a validator with an intact log stops waiting for it.
pub const REJOIN_PATIENCE: Duration = ms(3_000);
/// How long unheard members get. The only witness may be the farthest, and a connection to it may lose two packets.
pub const WITNESS_WAIT: Duration = ms(4_000);
/// Between a restarted validator's questions to its witnesses.
pub const WITNESS_QUERY_INTERVAL: Duration = ms(500);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timing;

    #[test]
    fn each_wait_outlasts_what_it_waits_for() {
        let timeout = Timing::default().timeout;
        // A vote is missed, the route is mended, and the leader gathers a polka, each over a round trip of 150 ms.
        let repair = HEARTBEAT + MARGIN_MIN + 3 * ms(150);
        let ascending: &[(&[Duration], &str)] = &[
            (&[HEARTBEAT, MARGIN_MIN, MARGIN_MAX], "one lost heartbeat raises no suspicion"),
            (&[2 * IDLE_HEARTBEAT, IDLE_HEARTBEAT_PROMISED], "nor does an idle leader's"),
            (&[HEARTBEAT + MARGIN_MIN, DIRECT_FEED_MIN], "a direct feed lasts until the leader has mended the tree"),
            (&[HOLD + MARGIN_MIN, timeout, BUSY_FOR], "a standby that missed the last block is found by heartbeats"),
            (&[2 * PROBE_INTERVAL, STANDBY_SILENCE], "a standby's routine messages keep it present"),
            (&[PROBE_INTERVAL, SUSPICION_LIFETIME, SAMPLE_LIFETIME], "routine probes keep suspicion and samples alive"),
            (&[repair, progress_deadline(timeout)], "a repair across the world ends before the leader is evicted"),
            (
                &[TIMEOUT_REPEAT_MIN, timeout],
                "a timeout vote is repeated, and can be joined, before a ledger goes solo",
            ),
            (&[TIMEOUT_REPEAT_MAX, TIMEOUT_LIFETIME, COLLECTORS_TURN], "one collector gets every repeated vote"),
            (&[TIMEOUT_REPEAT_MAX, SUSPICION_LIFETIME], "the probes that go with the repeats keep a suspicion alive"),
            (
                &[SETTLE_INTERVAL + progress_deadline(timeout), TENURE_MIN, BAN_MIN, TENURE],
                "a bad leader is evicted first",
            ),
            (
                &[TAIL_DELAY, SETTLE_INTERVAL, BUSY_FOR],
                "a promised block comes, and is settled, while heartbeats are frequent",
            ),
            (&[BUSY_FOR, DORMANT_AFTER + TAIL_DELAY, WAKING, STANDBY_SILENCE], "standbys stay present through a rest"),
            (&[PULSE, DOUBTED_AFTER, PULSE_SILENCE], "peers' last digests come in time, and one pulse may be lost"),
            (&[CALL_LATE_BY, PEER_LATE_BY, MARGIN_MIN], "upkeep gives way before its queues look like a failure"),
            (&[progress_deadline(timeout), SLICE, STUCK_AFTER], "a change of leader fits in a slice, and isn't paused"),
            (&[SLICE * SLICES_MAX, 2 * TENURE], "a paused partition replaces a leader no later than a busy one"),
            (&CROWDED_BY, "an average can reach the threshold"),
            (&[HEARTBEAT, STANDBY_HEARTBEAT, BUSY_FOR], "a standby gets the last heartbeats of a busy spell"),
            (&[RENEWAL_INTERVAL, READER_LEASE, FOLLOWER_LEASE / 2], "a subscription is renewed before it lapses"),
            (&[SETTLE_INTERVAL, PARCEL_KEPT[1], DOUBTED_AFTER], "a gateway waits for tips, and doesn't seem behind"),
            (&[2 * VERDICT_QUESTION_INTERVAL, VERDICT_QUESTION_LIFETIME], "a question outlasts one lost repeat"),
            (&[FETCH_GRACE, FEED_PATIENCE, FETCH_TIMEOUT], "a block on its way is awaited before a fetch could fail"),
            (&[FETCH_TIMEOUT, SOURCE_TURN[0], SOURCE_TURN[1]], "a source that helps is asked again"),
            (&[PARKED_FOR + ms(300), FETCH_TIMEOUT], "a parked question is answered before its asker gives up"),
            (
                &[PIECE_REFUSAL_PAUSE, 2 * PIECE_TIMEOUT, DOWNLOAD_STALL],
                "several peers are asked before a download ends",
            ),
            (
                &[2 * WITNESS_QUERY_INTERVAL, REJOIN_PATIENCE, WITNESS_WAIT],
                "a witness is asked again before it is left out",
            ),
            (&[2 * SNAPSHOT_VOTE_INTERVAL, SNAPSHOT_TALLY_LIFETIME], "repeated votes on a snapshot add up"),
            (
                &[TALLY_SWEEP_INTERVAL, TIMEOUT_LIFETIME, TALLY_LIFETIME],
                "a timeout vote is dropped about when it lapses",
            ),
            (&[CARRY_DELAY, CARRY_SPREAD, CARRY_SPREAD_MAX], "the leader carries an entry before anybody else does"),
            (
                &[READER_RECENT_FOR, RECALL_INTERVAL, READER_ACTIVE_FOR],
                "a read still asks when the silent are recalled",
            ),
        ];
        for (durations, reason) in ascending {
            assert!(durations.is_sorted_by(|shorter, longer| shorter < longer), "{reason}: {durations:?}");
        }
    }
}
