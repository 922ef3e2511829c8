package granary.client.read;

import granary.client.answer.KeyLogReading;
import granary.client.peer.DecodedSize;
import granary.client.peer.Floor;
import granary.client.peer.ResponseVerifier;
import granary.protocol.genesis.NodeId;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.ProvenUses;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads pages of key logs from any executor. Each is verified against its log's head, under a fresh seal. */
public final class KeyLogReader {
    /** A page with no more entries than this is hardly longer than its proof. */
    private static final int SHORT_PAGE_ENTRIES = 128;

    private final Verifier verifier;
    private final Host host;
    private final ResponseVerifier responseVerifier;
    private final Floor floor;
    private final IndexerClient executors;

    /** The most entries that each log is known to have had, which tells how long a page will be. */
    private final Map<RecordKey.OfKeyLog, Long> sizes = new HashMap<>();

    public KeyLogReader(
            Verifier verifier, Host host, ResponseVerifier responseVerifier, Floor floor, IndexerClient executors) {
        this.verifier = verifier;
        this.host = host;
        this.responseVerifier = responseVerifier;
        this.floor = floor;
        this.executors = executors;
    }

    /** Fetches one page. The long poll takes at most half the timeout, which leaves time to fail over. */
    public void page(
            RecordKey.OfKeyLog log,
            long from,
            long waitMillis,
            long timeoutMillis,
            Consumer<Optional<KeyLogReading>> answer) {
        long wait = Math.clamp(waitMillis, 0, Math.min(timeoutMillis / 2, ClientMessage.FeedRequest.MAX_WAIT_MILLIS));
        var next = new Next(log, from, host.clock().steadyMillis() + wait);
        executors.ask(next, timeoutMillis, proven -> answer.accept(proven.map(next::reading)));
    }

    private final class Next implements PageQuery<ProvenUses> {
        private final RecordKey.OfKeyLog log;
        private final long from;
        private final long waitUntilMillis;
        private final long floorHeight = floor.height();

        Next(RecordKey.OfKeyLog log, long from, long waitUntilMillis) {
            this.log = log;
            this.from = from;
            this.waitUntilMillis = waitUntilMillis;
        }

        @Override
        public ClientMessage.PageRequest request(long number) {
            return new ClientMessage.KeyLogRequest(number, log, from, floorHeight, waitMillis());
        }

        @Override
        public int waitMillis() {
            return (int) Math.max(0, waitUntilMillis - host.clock().steadyMillis());
        }

        @Override
        public boolean isShort() {
            return KeyLogPage.endOf(from, Math.max(from, sizes.getOrDefault(log, from))) - from <= SHORT_PAGE_ENTRIES;
        }

        @Override
        public void check(
                NodeId executor,
                ClientMessage.IndexReply reply,
                BooleanSupplier wanted,
                Consumer<Verdict<ProvenUses>> verdict) {
            if (!(reply instanceof ClientMessage.KeyUses(var _, var head, var page))) {
                verdict.accept(new Rejected<>(Fault.FALSE_ENTRIES));
            } else if (head.seal().height() < floorHeight) {
                verdict.accept(new Rejected<>(Fault.STALE_READ));
            } else if (head.seal().timeMillis() < host.clock().wallMillis() - VerifiedReader.MAX_SEAL_AGE_MILLIS) {
                host.monitor().count("client.reads_too_old", 1);
            } else {
                responseVerifier.underSeal(
                        executor,
                        head.seal(),
                        DecodedSize.of(head.proven()) + DecodedSize.of(page),
                        wanted,
                        seal -> verifier.register().keyUses(seal, log, from, head.proven(), page),
                        (_, checked) -> verdict.accept(checked));
            }
        }

        KeyLogReading reading(ProvenUses proven) {
            Seal seal = proven.seal();
            floor.raise(seal.height());
            sizes.merge(log, proven.size(), Math::max);
            return new KeyLogReading(
                    proven.before(),
                    proven.uses(),
                    proven.size(),
                    verifier.epoch().number(),
                    seal.height(),
                    seal.timeMillis());
        }
    }
}
