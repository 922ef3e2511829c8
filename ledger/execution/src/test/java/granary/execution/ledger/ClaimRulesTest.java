package granary.execution.ledger;

import static granary.protocol.state.Outcome.CONFLICT;
import static granary.protocol.state.Outcome.INSUFFICIENT_FUNDS;
import static granary.protocol.state.Outcome.KEY_TAKEN;
import static granary.protocol.state.Outcome.NOT_CLAIMANT;
import static granary.protocol.state.Outcome.SETTLED;
import static granary.protocol.state.Outcome.UNKNOWN_ORIGIN;
import static granary.protocol.state.Outcome.WRONG_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClaimRulesTest {
    private static final long WINDOW_MILLIS = Fixture.TIMING.idWindowMillis();

    private final Fixture fixture = new Fixture(List.of(1000L, 1000L, 1000L), 2);
    private final Ledger ledger = fixture.open(1);
    private final List<KeyUse> logged = new ArrayList<>();

    @Test
    void ofTwoClaimsOnOneKeyOnlyTheFirstRunsAlsoWithinOneBlock() {
        Claim claim = claim(now(), 1);
        Transaction first = pay(10, claim);

        assertThat(run(pay(5, claim(now(), 2)), first, pay(10, claim))).containsExactly(SETTLED, SETTLED, KEY_TAKEN);
        assertThat(run(pay(10, claim), note(claim), first)).containsExactly(KEY_TAKEN, KEY_TAKEN);
        assertThat(logged)
                .hasSize(2)
                .last()
                .isEqualTo(new KeyUse(
                        claim.keys(),
                        claim.fingerprint(),
                        claim.detail(),
                        false,
                        first.key(),
                        SETTLED,
                        1,
                        1,
                        Fixture.START_MILLIS + 1));
    }

    /** Executors forget at different times, so a use that is still in memory must count no more than one that is not. */
    @Test
    void onlyAUseInABlockLaterThanSinceCounts() {
        run(pay(1, claim(now(), 1)));
        long usedMillis = now();

        assertThat(run(pay(1, claim(usedMillis - 1, 1)), pay(1, claim(usedMillis, 1))))
                .containsExactly(KEY_TAKEN, SETTLED);
    }

    @Test
    void aUseIsRememberedForAsLongAsAnyClaimCanAskAboutIt() {
        run(pay(1, claim(now(), 1)));
        long usedMillis = now();
        runAt(usedMillis + WINDOW_MILLIS - 2);

        assertThat(run(pay(1, claim(usedMillis - 1, 1)))).containsExactly(KEY_TAKEN);
        assertThat(run(pay(1, claim(usedMillis - 1, 1)))).isEmpty();
        assertThat(ledger.keys().size()).isZero();
    }

    @Test
    void sinceMustLieInTheIdWindowBeforeTheBlock() {
        runAt(now() + 2 * WINDOW_MILLIS);
        long blockMillis = now() + 1;
        Transaction early = pay(1, claim(blockMillis, 1));

        assertThat(run(
                        early,
                        pay(1, claim(Long.MAX_VALUE, 2)),
                        pay(1, claim(Long.MIN_VALUE, 3)),
                        pay(1, claim(blockMillis - WINDOW_MILLIS - 1, 4)),
                        pay(1, claim(blockMillis - WINDOW_MILLIS, 5)),
                        pay(1, claim(blockMillis - 1, 6))))
                .containsExactly(SETTLED, SETTLED);
        assertThat(run(early)).containsExactly(SETTLED);
        assertThat(usedKeys()).containsExactly(5L, 6L, 1L);
    }

    @Test
    void theFirstKeyIsUsedWhateverTheOutcomeAndTheGuardsOnlyIfItSettles() {
        long since = now();
        Transaction settles = pay(1, claim(since, 1, 11));
        List<Transfer> one = List.of(new Transfer(0, 1, 2));

        assertThat(run(
                        settles,
                        pay(5000, claim(since, 2, 12)),
                        with(fixture.transfer(settles.key().id(), 0, 1, 2), claim(since, 3, 12)),
                        with(
                                fixture.transaction(fixture.idAt(since), 0, List.of(1L), List.copyOf(one)),
                                claim(since, 4, 12)),
                        with(
                                fixture.transaction(fixture.idAt(since), 99, List.of(0L), List.copyOf(one)),
                                claim(since, 5, 12)),
                        pay(1, claim(since, 6, 11)),
                        note(claim(since, 6, 12))))
                .containsExactly(SETTLED, INSUFFICIENT_FUNDS, CONFLICT, WRONG_KEY, UNKNOWN_ORIGIN, KEY_TAKEN, SETTLED);
        assertThat(usedKeys()).containsExactly(1L, 11L, 2L, 3L, 4L, 5L, 6L, 12L);
        assertThat(logged.stream().filter(KeyUse::note)).hasSize(1);
    }

    @Test
    void aStrangersClaimUsesNeitherTheKeyNorTheIdAndNorDoesOneOnATakenKey() {
        Claim own = claim(now(), 1);
        Transaction plain = fixture.transfer(fixture.idAt(now()), 0, 1, 1);
        Transaction strangers = with(plain, claim(0, KeyLog.RUNS, -2, now(), 1));
        Transaction taken = with(plain, own);

        assertThat(run(strangers, with(plain, claim(2, KeyLog.RUNS, -3, now(), 1))))
                .containsExactly(NOT_CLAIMANT, NOT_CLAIMANT);
        assertThat(ledger.register().keyLogHeads()).isEmpty();
        assertThat(run(note(own), taken, plain)).containsExactly(SETTLED, KEY_TAKEN, SETTLED);
        assertThat(run(strangers, taken)).isEmpty();
    }

    @Test
    void eachLogOfEachMemberHasItsOwnKeysAndItsOwnHead() {
        long since = now();

        assertThat(run(
                        note(claim(1, KeyLog.RUNS, -2, since, 1)),
                        note(claim(0, KeyLog.RUNS, -1, since, 1)),
                        note(claim(0, KeyLog.FILES, -1, since, 1))))
                .containsOnly(SETTLED);
        assertThat(ledger.register().keyLogHeads())
                .allMatch(head -> head.size() == 1)
                .map(head -> head.key())
                .containsExactly(
                        new RecordKey.OfKeyLog(0, KeyLog.FILES),
                        new RecordKey.OfKeyLog(0, KeyLog.RUNS),
                        new RecordKey.OfKeyLog(1, KeyLog.RUNS));
    }

    /** See journal/bugs/B1021. */
    @Test
    void theFirstBlockAfterARestartIsJudgedByItsOwnEpochsKeys() {
        var keys = new TestGenesis(NetworkSize.SMALL);
        long startMillis = keys.genesis().createdMillis();
        BlockHeader first = Fixture.after(BlockHeader.first(keys.genesis()), startMillis + 1);
        Ledger old = Ledger.open(keys.genesis(), keys.accounts(), 1);
        var restored = new Ledger(rekeyedAfter(first, keys), old.head(), old.register(), old.window(), old.keys());
        var random = new SplittableRandom(1);
        List<Transaction> byOldAndNewKey = Stream.of(
                        keys.memberSigner(0).publicKey(), keys.laterSigner(0, 1).publicKey())
                .map(key -> new Claim(
                        0,
                        KeyLog.RUNS,
                        key,
                        startMillis,
                        List.of(new PaymentKey(0, 1)),
                        new Fingerprint(7, 8),
                        Bytes.EMPTY))
                .map(claim -> with(keys.transfer(TransactionId.at(startMillis, random), 0, 1, 1), claim))
                .toList();

        ExecutedBlock block = restored.apply(first, byOldAndNewKey);

        assertThat(Fixture.resultsOf(block)).extracting(Result::outcome).containsExactly(SETTLED, NOT_CLAIMANT);
    }

    private static Epoch rekeyedAfter(BlockHeader last, TestGenesis keys) {
        Genesis genesis = keys.genesis();
        var member = new Member(
                genesis.members().getFirst().name(), keys.laterSigner(0, 1).publicKey());
        var amendment = Amendment.unsigned(new Charter(
                genesis.network(),
                1,
                last.parent(),
                Long.MAX_VALUE,
                genesis.terms().withMember(0, member)));
        for (int index = 0; index < genesis.members().size(); index++) {
            amendment = amendment.signedBy(genesis, index, keys.memberSigner(index));
        }
        Block opening = Block.openingAfter(last, last.timeMillis() + 1, amendment, Reservations.FULL);
        Vote vote = Vote.toFinalize(last.view() + 1, opening.digest());
        CommitteeSignatures echoes = CommitteeSignatures.NONE;
        for (NodeId node : genesis.execution().nodes()) {
            echoes = echoes.with(
                    node.index(),
                    keys.identity(node).signer().sign(genesis.bytesToSign(OpeningEcho.of(opening.header()))));
        }
        var handover = new Handover(opening, new VoteCertificate(vote, keys.quorum(Layer.ORDERING, vote)), echoes);
        return keys.verifier().after(List.of(handover)).orThrow().value().epoch();
    }

    private List<Long> usedKeys() {
        return logged.stream()
                .flatMap(use -> use.keys().stream())
                .map(PaymentKey::low)
                .toList();
    }

    private long now() {
        return ledger.head().timeMillis();
    }

    private List<Outcome> run(Transaction... transactions) {
        return runAt(now() + 1, transactions);
    }

    private List<Outcome> runAt(long timeMillis, Transaction... transactions) {
        ExecutedBlock block = ledger.apply(Fixture.after(ledger.head().header(), timeMillis), List.of(transactions));
        block.keyLogs().stream().map(KeyLogGrowth::uses).forEach(uses -> logged.addAll(uses.decode()));
        return Fixture.resultsOf(block).stream().map(Result::outcome).toList();
    }

    private Transaction pay(long amount, Claim claim) {
        return with(fixture.transfer(fixture.idAt(now()), 0, 1, amount), claim);
    }

    private Transaction note(Claim claim) {
        Transaction any = fixture.transfer(fixture.idAt(now()), 0, 1, 1);
        return Transaction.of(TransactionBody.note(fixture.genesis, any.key().id(), claim), any.authorisations());
    }

    static Transaction with(Transaction plain, Claim claim) {
        return Transaction.of(plain.body().withClaim(claim), plain.authorisations());
    }

    private static Claim claim(long sinceMillis, long... keys) {
        return claim(0, KeyLog.RUNS, -1, sinceMillis, keys);
    }

    static Claim claim(int member, KeyLog log, long signer, long sinceMillis, long... keys) {
        return new Claim(
                member,
                log,
                Fixture.keyOf(signer),
                sinceMillis,
                LongStream.of(keys).mapToObj(key -> new PaymentKey(0, key)).toList(),
                new Fingerprint(7, 8),
                Bytes.EMPTY);
    }
}
