package granary.ordering.sync;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.chain.PendingBlocks;
import granary.ordering.view.ActiveViews;
import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.NodeId;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.port.Host;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Serves recent certificates and blocks to other orderers, from memory unless nothing has been final for long. A request beyond the peer's rate limit is
 * dropped, and the peer asks again.
 */
public final class BackfillServer {
    /** The certificates in one answer. */
    private static final int MAX_CERTIFICATES = 32;
    /** What one certificate is charged. */
    private static final int CERTIFICATE_BYTES = 2048;
    /** The rate at which all peers together are answered. */
    private static final long BYTES_PER_SECOND = 32 << 20;
    /** The burst that {@link #BYTES_PER_SECOND} allows. */
    private static final long BURST_BYTES = 2 << 20;

    /** A request costs this much beyond its answer, which bounds the rate of requests too. */
    private static final long REQUEST_COST_BYTES = 4 << 10;

    /** What is old may have to be read from disk on the thread that votes, so it costs this many times as much. */
    private static final int DISK_COST_FACTOR = 8;

    private final Host host;
    private final CertificateStore certificates;
    private final PendingBlocks pending;
    private final FinalizedChain chain;
    private final SharedRate rate;

    public BackfillServer(Host host, BlockTree tree) {
        this.host = host;
        certificates = tree.certificates();
        pending = tree.pending();
        chain = tree.chain();
        rate = new SharedRate(host.clock(), BYTES_PER_SECOND, BURST_BYTES);
    }

    public void onCertificatesRequest(NodeId peer, CertificatesRequest request) {
        if (mayServe(peer)) {
            Stream<VoteCertificate> asked = certificates
                    .downFrom(request.throughView())
                    .takeWhile(certificate -> certificate.view() > certificates.finalizedView())
                    .limit(MAX_CERTIFICATES);
            List<VoteCertificate> answer = Stream.concat(certificates.highest().stream(), asked)
                    .filter(certificate -> certificate.view() > request.afterView())
                    .distinct()
                    .toList();
            answer.forEach(certificate -> host.network().send(peer, new Certified(certificate)));
            int factor = ActiveViews.isNear(
                            Math.min(request.throughView(), certificates.currentView()), certificates.currentView())
                    ? 1
                    : DISK_COST_FACTOR;
            rate.charge(peer, factor * (REQUEST_COST_BYTES + (long) answer.size() * CERTIFICATE_BYTES));
        }
    }

    public void onBlockRequest(NodeId peer, BlockRequest request) {
        if (mayServe(peer)) {
            int factor = pending.needsDiskFor(request.digest()) ? DISK_COST_FACTOR : 1;
            Optional<Block> found = Optional.ofNullable(pending.get(request.digest()))
                    .or(() -> chain.recent().find(request.digest()));
            VoteCertificate finalization = chain.headFinalization();
            if (found.isPresent()) {
                host.network().send(peer, new BlockBody(found.get()));
            } else if (finalization != null) {
                // The block may be final and no longer in memory. A peer that learns this asks for history instead.
                host.network().send(peer, new Certified(finalization));
            }
            rate.charge(
                    peer, factor * (REQUEST_COST_BYTES + found.map(Block::bytes).orElse(CERTIFICATE_BYTES)));
        }
    }

    private boolean mayServe(NodeId peer) {
        return host.network().hasRoom(peer) && rate.allows(peer);
    }
}
