package granary.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.HashSet;
import java.util.List;

/** Checks availability certificates, whether they come alone or in a proposal, and judges a proposal's contents. */
final class Admission {
    /** How far a block's time may be ahead of the voter's clock. The voter waits out the rest, if its timer allows. */
    private static final long MAX_AHEAD_MILLIS = 1000;

    private final Verifier verifier;
    private final Host host;
    private final Checks checks;
    private final Chain chain;
    private final PendingBlocks pending;
    private final Pool pool;
    private final Tray tray;
    private final Alarm alarm;
    private final Runnable changed;

    Admission(
            Verifier verifier,
            Host host,
            Checks checks,
            BlockTree tree,
            Pool pool,
            Pace pace,
            Alarm alarm,
            Runnable changed) {
        this.verifier = verifier;
        this.host = host;
        this.checks = checks;
        chain = tree.chain();
        pending = tree.pending();
        this.pool = pool;
        this.alarm = alarm;
        this.changed = changed;
        tray = new Tray(host.clock(), pace, this::checkAlone);
    }

    /** From a disperser, or from an orderer that thinks we have not seen it. */
    void onAvailable(NodeId sender, AvailabilityCertificate certificate, boolean leading) {
        var arrival = new Tray.Arrival(sender, certificate, alarm.nowMillis());
        if (isOversized(certificate)) {
            host.monitor().blame(sender, Fault.UNKNOWN_SIGNER);
        } else if (leading) {
            checkAlone(arrival);
        } else if (pool.wants(certificate.batch(), certificate.header())) {
            tray.put(arrival);
        }
    }

    void onLeading() {
        tray.checkAll();
    }

    private void checkAlone(Tray.Arrival arrival) {
        AvailabilityCertificate certificate = arrival.certificate();
        Hash batch = certificate.batch();
        checks.submit(
                arrival.sender(),
                new Checks.Check<>(
                        certificate.header(),
                        () -> pool.wants(batch, certificate.header()),
                        () -> verifier.storage().certificate(certificate),
                        verdict -> {
                            switch (verdict) {
                                case Verified<AvailabilityCertificate> verified -> pool.add(verified, arrival.millis());
                                case Rejected<AvailabilityCertificate>(Fault fault) ->
                                    host.monitor().blame(arrival.sender(), fault);
                            }
                            changed.run();
                        }));
    }

    /** Keeps the leader's first proposal, and starts checking those of its certificates that are new to us. */
    void onProposal(NodeId sender, Round round, Proposal proposal) {
        Block block = proposal.block();
        if (!sender.equals(round.leader)) {
            host.monitor().blame(sender, Fault.BAD_PROPOSAL);
        } else if (round.proposal == null && !round.proposalIsBad && isWellFormed(round, proposal)) {
            round.proposal = proposal;
            round.proposedMillis = alarm.nowMillis();
            round.batchWaited = round.batchWaited || !tray.isEmpty();
            if (round.view > chain.head().view()) {
                pending.hold(block);
                checkCertificates(round, block);
            }
        }
    }

    private boolean isWellFormed(Round round, Proposal proposal) {
        Block block = proposal.block();
        if (!proposal.vote().statement().equals(Vote.toNotarize(round.view, block.digest()))
                || block.header().view() != round.view) {
            reject(round, Fault.BAD_PROPOSAL);
        } else if (block.certificates().stream().anyMatch(this::isOversized)) {
            reject(round, Fault.UNCERTIFIED);
        } else if (verifier.ordering().vote(proposal.vote()) instanceof Rejected<Signed<Vote>>(Fault fault)) {
            reject(round, fault);
        }
        return !round.proposalIsBad;
    }

    private void checkCertificates(Round round, Block block) {
        List<AvailabilityCertificate> unchecked = block.certificates().stream()
                .filter(certificate -> !pool.hasChecked(certificate))
                .toList();
        checks.submit(
                round.leader,
                new Checks.Check<>(
                        block.header(),
                        () -> !round.proposalIsBad && !unchecked.isEmpty(),
                        () -> verifier.storage().allOrNone(unchecked),
                        passed -> {
                            passed.ifPresentOrElse(all -> keep(round, all), () -> reject(round, Fault.UNCERTIFIED));
                            changed.run();
                        }));
    }

    private void keep(Round round, List<Verified<AvailabilityCertificate>> certificates) {
        for (Verified<AvailabilityCertificate> verified : certificates) {
            round.checked.add(verified.value());
            pool.add(verified, tray.remove(verified.value().header()));
        }
    }

    /** Whether the block may have our vote now. If it never may, the round is told so. */
    boolean approves(Round round, Block block, Ancestry.Known ancestry) {
        if (!block.header().follows(ancestry.parent()) || !namesOnlyLiveBatchesOnce(block, ancestry)) {
            reject(round, Fault.BAD_PROPOSAL);
        }
        return !round.proposalIsBad
                && chain.knowsLiveBatches()
                && block.certificates().stream().allMatch(certificate -> isChecked(round, certificate))
                && timeHasCome(block.header().timeMillis());
    }

    void reject(Round round, Fault fault) {
        if (!round.proposalIsBad) {
            round.proposalIsBad = true;
            host.monitor().blame(round.leader, fault);
        }
    }

    private boolean namesOnlyLiveBatchesOnce(Block block, Ancestry.Known ancestry) {
        var named = new HashSet<>(ancestry.batches());
        for (AvailabilityCertificate certificate : block.certificates()) {
            Hash batch = certificate.batch();
            if (!certificate.header().mayBeOrderedAt(block.header().timeMillis())
                    || chain.hasOrdered(batch)
                    || !named.add(batch)) {
                return false;
            }
        }
        return true;
    }

    private boolean timeHasCome(long blockMillis) {
        long earlyMillis = blockMillis - MAX_AHEAD_MILLIS - host.clock().wallMillis();
        return alarm.hasCome(alarm.nowMillis() + Math.min(earlyMillis, MAX_AHEAD_MILLIS));
    }

    private boolean isChecked(Round round, AvailabilityCertificate certificate) {
        return pool.hasChecked(certificate) || round.checked.contains(certificate);
    }

    /** Tested before anything is queued or kept, which bounds the memory that a sender can take. */
    private boolean isOversized(AvailabilityCertificate certificate) {
        return certificate.holders().count() > verifier.genesis().storage().size();
    }
}
