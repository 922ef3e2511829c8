package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.peer.DecodedSize;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.client.peer.ResponseVerifier;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.FixedMembership;
import granary.protocol.port.Host;
import granary.protocol.register.Catalogue;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.transaction.AssetId;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How much the replies that wait for their checks may hold, whatever they answer. */
class WaitingChecksTest {
    private static final long REPLY_BYTES = (10 << 20) - 1024;

    private final ScriptedExecutors ports = new ScriptedExecutors(SampleGenesis.VERIFIER);
    private final Host host = new Host(
            ports, ports, ports, ports, new SplittableRandom(1), new FixedMembership(ports.verifier.epoch(), ports));
    private final PeerHealth health = new PeerHealth(host);
    private final ResponseVerifier checks = new ResponseVerifier(
            SampleGenesis.VERIFIER, host, health, new LedgerClock(ports, SampleGenesis.GENESIS.timing()));
    private final List<Integer> checked = new ArrayList<>();

    @Test
    void fourFloodersLeaveRoomForAFifthExecutorAndAllTogetherAreBounded() {
        replies(12, 1, 1);
        IntStream.range(0, 13).forEach(executor -> replies(executor, 100, REPLY_BYTES));

        assertThat(checked()).containsExactly(12, 0, 1, 2, 3, 4, 0, 1, 2, 3, 4);
    }

    @Test
    void whatABannedExecutorHeldIsFreeAgain() {
        replies(12, 1, 1);
        IntStream.range(0, 5).forEach(executor -> {
            replies(executor, 2, REPLY_BYTES);
            health.ban(NodeId.execution(executor), Fault.BAD_PROOF);
        });
        assertThat(checked()).containsExactly(12);

        replies(7, 3, REPLY_BYTES);

        assertThat(checked()).containsExactly(12, 7, 7, 7);
    }

    @Test
    void aReplyOverTheBoundIsCheckedOnlyIfItNeedNotWait() {
        replies(0, 2, 1 << 30);

        assertThat(checked()).containsExactly(0);
    }

    /** A page of 950 such leaves was measured to hold 79 MB. */
    @Test
    void aCatalogueCountsForItsAssets() {
        var leaf = new RegisterLeaf(
                new RecordKey.OfBook(0),
                new Catalogue(0, Collections.nCopies(Catalogue.MAX_ASSETS, new AssetId(0, "A"))));

        assertThat(DecodedSize.of(
                        new ProvenRecords(LeafRange.page(0), Collections.nCopies(950, leaf), MerklePath.EMPTY)))
                .isGreaterThan(79_200_000);
    }

    private void replies(int executor, int count, long bytes) {
        for (int reply = 0; reply < count; reply++) {
            checks.run(NodeId.execution(executor), bytes, () -> true, () -> executor, checked::add);
        }
    }

    private List<Integer> checked() {
        return ports.answerTo((_, answer) -> ports.after(1, () -> answer.accept(checked)), (_, _) -> {});
    }
}
