package granary.execution.serve;

import granary.execution.archive.Archive;
import granary.execution.archive.StoredKeyLogs;
import granary.execution.ledger.ExecutedBlock;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.genesis.ClientId;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.KeyLogRequest;
import granary.protocol.port.Host;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordProof;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for pages of key logs. A request waits for news, then has the {@link ReadServer} prove its log's head
 * under a seal. The newest entries are then served from memory. For others it waits for its member's turn at the disk,
 * where each member has one page read at a time, and pays for what is read.
 */
final class KeyLogServer {
    /** The requests for pages of key logs that one member may have waiting. */
    private static final int REQUESTS_PER_MEMBER = 256;

    /** A request is dropped after this long, because the reader has asked another node by then. */
    private static final long TIMEOUT_MILLIS = 10_000;

    /** All members share this rate for pages of key logs from memory. Beyond its share, a member's pages come from the disk. */
    private static final int RECENT_BYTES_PER_SECOND = 32 << 20;

    /** The burst that {@link #RECENT_BYTES_PER_SECOND} allows each member. */
    private static final long RECENT_BURST_BYTES = 1 << 20;

    private static final class Pending {
        final ClientId client;
        final KeyLogRequest request;
        final long arrivedMillis;
        boolean proving;

        @Nullable
        RecordProof proof;

        Pending(ClientId client, KeyLogRequest request, long arrivedMillis) {
            this.client = client;
            this.request = request;
            this.arrivedMillis = arrivedMillis;
        }
    }

    private final Host host;
    private final Archive archive;
    private final ReadView readView;
    private final ReadServer reads;
    private final RecentKeyUses recent = new RecentKeyUses();
    private final SharedRate recentRate;

    /** The requests of each member, in the order that they came. */
    private final Map<Integer, List<Pending>> waiting = new TreeMap<>();

    private final BitSet reading = new BitSet();

    KeyLogServer(Host host, Archive archive, ReadView readView, ReadServer reads) {
        this.host = host;
        this.archive = archive;
        this.readView = readView;
        this.reads = reads;
        recentRate = new SharedRate(
                host.clock(), host.membership().epoch().capacity().scaled(RECENT_BYTES_PER_SECOND), RECENT_BURST_BYTES);
    }

    void ran(ExecutedBlock block) {
        recent.add(block.keyLogs(), readView.ledger().capacity());
    }

    void ask(ClientId client, KeyLogRequest request) {
        List<Pending> own = waiting.computeIfAbsent(client.member(), _ -> new ArrayList<>());
        if (own.stream()
                .anyMatch(other -> other.client.equals(client) && other.request.request() == request.request())) {
            return;
        }
        if (own.size() < REQUESTS_PER_MEMBER) {
            var pending = new Pending(client, request, host.clock().steadyMillis());
            own.add(pending);
            proveIfDue(pending);
            return;
        }
        host.monitor().count("requests_refused", 1);
        // A member's honest processes may together fill its quota. Only a connection that does so alone has misbehaved.
        if (own.stream().allMatch(other -> other.client.equals(client))) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
        } else {
            decline(client, request);
        }
    }

    /** Moves every request on, after a block has run or time has passed. */
    void advance() {
        long staleMillis = host.clock().steadyMillis() - TIMEOUT_MILLIS;
        waiting.forEach((member, own) -> {
            own.removeIf(pending ->
                    pending.arrivedMillis < staleMillis || !host.network().isConnected(pending.client));
            List.copyOf(own).forEach(this::proveIfDue);
            answerProven(member);
        });
    }

    private void proveIfDue(Pending pending) {
        KeyLogRequest request = pending.request;
        if (pending.proving || !readView.isOpen() || readView.ledger().head().height() < request.floorHeight()) {
            return;
        }
        long size = archive.sizeOf(request.log());
        boolean hasWaited = host.clock().steadyMillis() - pending.arrivedMillis >= request.waitMillis();
        if (size > request.from()) {
            prove(pending, request.from() + 1);
        } else if (hasWaited && size == request.from()) {
            prove(pending, size);
        } else if (hasWaited) {
            requestsOf(pending.client.member()).remove(pending);
            decline(pending.client, request);
        }
    }

    /** The latest seal may be from before the log had that many entries, and then the read waits for the next. */
    private void prove(Pending pending, long leastSize) {
        KeyLogRequest request = pending.request;
        pending.proving = true;
        var target = new ReadTarget.Range(
                request.request(),
                request.floorHeight(),
                register -> LeafRange.of(register.slotCovering(request.log())),
                proven -> proven.answers(request.log())
                        && KeyLogHead.frontierIn(request.log(), proven).size() >= leastSize,
                found -> {
                    pending.proof = new RecordProof(request.log(), found.records(), found.seal());
                    answerProven(pending.client.member());
                });
        reads.read(pending.client, target);
    }

    private void answerProven(int member) {
        for (Pending pending : List.copyOf(requestsOf(member))) {
            RecordProof proof = pending.proof;
            if (proof == null || !readView.isOpen() || !host.network().hasRoom(pending.client)) {
                continue;
            }
            MerkleFrontier frontier = KeyLogHead.frontierIn(pending.request.log(), proof.proven());
            if (frontier.size() == pending.request.from()) {
                requestsOf(member).remove(pending);
                send(pending, proof, Optional.of(new KeyLogPage(frontier, PackedUses.NONE, List.of())));
                continue;
            }
            var head = new KeyLogHead(pending.request.log(), frontier);
            Optional<KeyLogPage> page =
                    recentRate.allows(pending.client) ? recent.page(head, pending.request.from()) : Optional.empty();
            if (page.isPresent()) {
                requestsOf(member).remove(pending);
                recentRate.charge(pending.client, page.get().uses().bytes().length());
                send(pending, proof, page);
            } else if (!reading.get(member)) {
                requestsOf(member).remove(pending);
                read(pending, proof, head);
            }
        }
    }

    private void read(Pending pending, RecordProof proof, KeyLogHead head) {
        int member = pending.client.member();
        long from = pending.request.from();
        reading.set(member);
        archive.queryFor(
                pending.client,
                reader -> new StoredKeyLogs(reader.disk()).page(head, from),
                Optional.<KeyLogPage>empty(),
                page -> {
                    reading.clear(member);
                    if (readView.isOpen()) {
                        send(pending, proof, page);
                    }
                    answerProven(member);
                });
    }

    private void send(Pending pending, RecordProof proof, Optional<KeyLogPage> page) {
        host.monitor().count(page.isPresent() ? "key_log.pages_served" : "key_log.pages_lacking", 1);
        page.ifPresentOrElse(
                found -> host.network()
                        .send(pending.client, new ClientMessage.KeyUses(pending.request.request(), proof, found)),
                () -> decline(pending.client, pending.request));
    }

    private void decline(ClientId client, KeyLogRequest request) {
        if (host.network().hasRoom(client)) {
            host.network().send(client, new ClientMessage.NotIndexed(request.request()));
        }
    }

    private List<Pending> requestsOf(int member) {
        return waiting.computeIfAbsent(member, _ -> new ArrayList<>());
    }
}
