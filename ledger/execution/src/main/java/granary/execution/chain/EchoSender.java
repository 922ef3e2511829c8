package granary.execution.chain;

import granary.execution.attest.Audience;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Decision;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import org.jspecify.annotations.Nullable;

/**
 * Echoes the log's synced tip. Only a seated executor echoes, and never a block of an ended epoch: the opening block has
 * settled those, and the new committee must not confirm a branch that lost. The echo of the next opening block is also
 * signed, since a handover needs n − f of those. After the members' stop, nothing is echoed. Nor is
 * anything while the log {@linkplain BlockLog#awaitsOldChain awaits the old chain}.
 */
final class EchoSender {
    private final Host host;
    private final BlockLog log;
    private final NodeIdentity identity;
    private final RecoveryRounds recovery;
    private @Nullable BlockHeader echoed;
    private boolean signed;
    private long broadcastMillis;

    EchoSender(NodeIdentity identity, Host host, BlockLog log, RecoveryRounds recovery) {
        this.recovery = recovery;
        this.identity = identity;
        this.host = host;
        this.log = log;
    }

    void onSynced() {
        BlockHeader tip = log.synced().map(LogState::tip).orElse(null);
        if (tip == null
                || !identity.isSeated()
                || recovery.isStopped()
                || log.awaitsOldChain()
                || tip.epoch() < identity.epoch().number()) {
            return;
        }
        if (!tip.equals(echoed)) {
            echoed = tip;
            signed = false;
            broadcast();
        }
        if (!signed && tip.epoch() > identity.epoch().number()) {
            // A log that has restarted from this block has only its header, until the gap's top is filled.
            log.proof(tip.height())
                    .filter(proof -> proof.finalized().equals(tip))
                    .ifPresent(proof -> {
                        signed = true;
                        host.membership().echo(proof.blocks().getLast(), new Decision.Ordered(proof.finalization()));
                    });
        }
    }

    /** While blocks keep coming, each echo repeats the earlier ones. */
    void repeatIfQuiet() {
        if (host.clock().steadyMillis() - broadcastMillis
                > 2 * identity.epoch().timing().tickMillis()) {
            broadcast();
        }
    }

    private void broadcast() {
        if (echoed != null && !recovery.isStopped()) {
            broadcastMillis = host.clock().steadyMillis();
            host.network().sendToAll(Audience.of(identity, host.membership()), new ExecutionMessage.Echoed(echoed));
        }
    }

    void repeatTo(Peer executor) {
        if (echoed != null && !recovery.isStopped()) {
            host.network().send(executor, new ExecutionMessage.Echoed(echoed));
        }
    }

    /** After a restart of the log, the last echo is of a block that may have left it. */
    long height() {
        return echoed != null && echoed.digest().equals(log.recentDigest(echoed.height()))
                ? echoed.height()
                : EchoTally.NEVER;
    }
}
