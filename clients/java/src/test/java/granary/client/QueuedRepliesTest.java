package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.AccountReading;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Network;
import granary.protocol.register.Catalogue;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.AssetId;
import granary.protocol.wire.Wire;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What one Byzantine executor can make a client hold while its replies wait to be checked. */
class QueuedRepliesTest {
    /** The bound is meant to be 2^20 hashes, and this is twice their size. */
    private static final long BOUND_BYTES = 64 << 20;

    /** Every reply shares these leaves, so that the test is small. Decoded from a frame, each has about 70 MB. */
    private static final List<RegisterLeaf> CATALOGUES = List.copyOf(Collections.nCopies(
            950,
            new RegisterLeaf(
                    new RecordKey.OfBook(0),
                    new Catalogue(0, Collections.nCopies(Catalogue.MAX_ASSETS, new AssetId(0, "A"))))));

    private final ScriptedExecutors executors = new ScriptedExecutors(SampleGenesis.VERIFIER);
    private final List<WeakReference<ProvenRecords>> sent = new ArrayList<>();
    private long held;

    @Test
    void repliesThatWaitForTheirCheckAreBoundedInBytes() {
        int frameBytes = Wire.encode(reply(0)).length;
        assertThat(frameBytes).isLessThan(Network.MAX_MESSAGE_BYTES);

        Optional<AccountReading> _ = executors.answerTo(
                (client, answer) -> client.account(1, ScriptedExecutors.TIMEOUT_MILLIS, answer),
                (executor, request) -> {
                    if (sent.isEmpty() && request instanceof ClientMessage.Lookup lookup) {
                        flood(executor, lookup.request());
                    }
                });

        assertThat(held * frameBytes)
                .as("the bytes of the %d replies that the client held", held)
                .isLessThanOrEqualTo(BOUND_BYTES);
    }

    /** The replies come while one check runs. They are counted before that check ends. */
    private void flood(NodeId liar, long request) {
        for (int count = 0; count < 1000; count++) {
            ClientMessage.Found reply = reply(request);
            sent.add(new WeakReference<>(reply.records()));
            executors.say(liar, reply);
        }
        executors.after(1, () -> {
            System.gc();
            held = sent.stream().filter(reply -> !reply.refersTo(null)).count();
        });
    }

    private static ClientMessage.Found reply(long request) {
        return new ClientMessage.Found(
                request,
                SampleGenesis.unsignedSeal(1, new StateSummary(1, Hash.ZERO, Hash.ZERO)),
                new ProvenRecords(LeafRange.of(0), CATALOGUES, MerklePath.EMPTY));
    }
}
