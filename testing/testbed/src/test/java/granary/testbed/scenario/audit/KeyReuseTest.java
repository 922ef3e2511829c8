package granary.testbed.scenario.audit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditReplay.Replayed;
import granary.member.audit.KeyReuseFinder;
import granary.member.audit.KeyReuseFinder.Reuse;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.KeyLogHead;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyReuseTest {
    private final Simulation ledger = Simulation.small(3);
    private final SimWorld world = ledger.world();
    private final TestGenesis keys = world.keys();

    @Test
    void aReplayFindsTheKeyThatAPayerWronglyVouchedForAndNoOther() {
        long startMillis = ledger.checkers().chain().tip().timeMillis();
        Answer.Saved first = note(1, KeyLog.RUNS, startMillis, 1, 2);
        assertThat(note(1, KeyLog.RUNS, startMillis, 1).outcome()).isEqualTo(Outcome.KEY_TAKEN);
        note(1, KeyLog.FILES, startMillis, 1);
        note(2, KeyLog.RUNS, startMillis, 1);
        world.runFor(30_000);
        Answer.Saved again =
                note(1, KeyLog.RUNS, ledger.checkers().chain().tip().timeMillis(), 3, 2);

        List<Replayed> replayed = replayThrough(again);

        assertThat(replayed.getLast().attestation())
                .isEqualTo(again.receipt().seal().attestation());
        try (var finder = new KeyReuseFinder()) {
            replayed.forEach(block -> block.keyLogs().forEach(finder::add));

            assertThat(finder.findings().keys()).isEqualTo(6);
            assertThat(finder.findings().byMember()).isEqualTo(Map.of(1, 1L));
            assertThat(finder.findings().listed()).singleElement().satisfies(reuse -> {
                assertThat(reuse.key()).isEqualTo(new PaymentKey(0, 2));
                assertThat(reuse.firstHeight()).isEqualTo(first.height());
                assertThat(reuse.again().transaction()).isEqualTo(again.key());
            });
        }
    }

    /** B1183. */
    @Test
    void aReplayFromACheckpointFindsAKeyThatWasFirstUsedBeforeIt() throws TimeoutException {
        Answer.Saved first =
                note(1, KeyLog.RUNS, ledger.checkers().chain().tip().timeMillis(), 1);
        world.runFor(30_000);
        Answer.Saved again =
                note(1, KeyLog.RUNS, ledger.checkers().chain().tip().timeMillis(), 1);
        List<KeyLogGrowth> growths = replayThrough(again).stream()
                .flatMap(block -> block.keyLogs().stream())
                .toList();
        List<KeyUse> log = growths.stream()
                .flatMap(growth -> growth.uses().decode().stream())
                .toList();
        KeyLogHead atCheckpoint = growths.getFirst().head();

        try (var finder = new KeyReuseFinder()) {
            assertThat(finder.addEarlier(atCheckpoint, (_, _) -> log)).isTrue();
            assertThat(finder.findings().reuses()).isZero();
            finder.add(growths.getLast());

            assertThat(finder.findings().listed()).map(Reuse::firstHeight).containsExactly(first.height());
        }
        try (var finder = new KeyReuseFinder()) {
            assertThat(finder.addEarlier(growths.getLast().head(), (_, _) -> log))
                    .isTrue();
            assertThat(finder.findings().reuses()).as("within one page").isOne();
            assertThat(finder.addEarlier(atCheckpoint, (_, _) -> log.reversed()))
                    .isFalse();
            assertThat(finder.addEarlier(atCheckpoint, (_, _) -> List.of())).isFalse();
        }
    }

    private List<Replayed> replayThrough(Answer.Saved last) {
        List<Replayed> replayed = new ArrayList<>();
        world.startClient(0, host -> {
            var replay = new AuditReplay(
                    keys.verifier(), host, Ledger.open(keys.genesis(), keys.accounts(), 1), replayed::add);
            replay.runTo(last.receipt().seal().height());
            return replay;
        });
        world.runFor(30_000);
        return replayed;
    }

    private Answer.Saved note(int member, KeyLog log, long sinceMillis, long... names) {
        Signer signer = keys.memberSigner(member);
        var claim = new Claim(
                member,
                log,
                signer.publicKey(),
                sinceMillis,
                LongStream.of(names).mapToObj(name -> new PaymentKey(0, name)).toList(),
                new Fingerprint(0, 0),
                Bytes.EMPTY);
        TransactionId id = TransactionId.at(world.wallMillis(), world.random());
        return ledger.save(keys.claimed(TransactionBody.note(keys.genesis(), id, claim), signer, signer));
    }
}
