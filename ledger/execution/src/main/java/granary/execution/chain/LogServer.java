package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.serve.ChainServer;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import org.jspecify.annotations.Nullable;

/** Answers requests for the chain from the block log, as an orderer answers them, whatever state the ledger is in. */
public final class LogServer {
    private final Host host;
    private final BlockLog log;
    private final RecoveryRounds recovery;
    private final ChainServer blocks;

    /** The last answer about the tip, which may have cost a read of the disk. */
    private @Nullable Tip lastTip;

    LogServer(Host host, Disk disk, BlockLog log, RecoveryRounds recovery) {
        this.recovery = recovery;
        this.host = host;
        this.log = log;
        blocks = new ChainServer(host, disk, log);
    }

    public void disconnected(Peer peer) {
        blocks.forget(peer);
    }

    /** Returns false if the message is no request. */
    boolean answers(Peer asker, ChainMessage message) {
        switch (message) {
            case BlocksRequest request -> blocks.onBlocksRequest(asker, request);
            case AncestorsRequest request -> blocks.onAncestorsRequest(asker, request);
            case HeadersRequest request -> blocks.onHeadersRequest(asker, request);
            // A stopped log may have passed the base, and a reader that took its floor from there would wait in vain.
            case TipRequest(long nonce) ->
                log.presentTip().filter(_ -> !recovery.isStopped()).ifPresent(tip -> sendTip(asker, nonce, tip));
            case ChainMessage.Notarized _,
                    ChainMessage.Blocks _,
                    ChainMessage.Ancestors _,
                    ChainMessage.Headers _,
                    Tip _ -> {
                return false;
            }
        }
        return true;
    }

    void serveParked() {
        blocks.serveParked();
    }

    /** A log that has just restarted lacks the finalization of its tip, and names none until it has one. */
    private void sendTip(Peer asker, long nonce, BlockHeader tip) {
        VoteCertificate finalization = lastTip != null && lastTip.header().equals(tip)
                ? lastTip.finalization()
                : log.stored().finalization(tip.height());
        if (tip.height() == 0 || (finalization != null && finalization.finalizes(tip.digest()))) {
            lastTip = new Tip(nonce, tip, finalization, null);
            host.network().send(asker, lastTip);
        }
    }
}
