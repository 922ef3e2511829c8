package granary.execution.supply;

import granary.execution.ledger.Instructions;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.locker.EvidenceLocker;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks a certificate, then fetches its batch from storage, then checks that. It believes neither layer. */
final class Courier {
    private sealed interface Checked {}

    private record Sound(Instructions transactions) implements Checked {}

    private record Voided(Fault fault, Verified<Evidence> evidence) implements Checked {}

    private final Verifier verifier;
    private final Host host;
    private final EvidenceLocker locker;
    private final Consumer<Delivery> delivered;
    private final Consumer<NodeId> voided;
    private final PieceFetcher fetcher;
    private final EarlyPieces early = new EarlyPieces();

    /** One batch can have several certificates, and they share one fetch. */
    private final Map<Hash, List<Delivery>> awaitingBatch = new HashMap<>();

    Courier(
            Verifier verifier,
            Host host,
            EvidenceLocker locker,
            Consumer<Delivery> delivered,
            Consumer<NodeId> voided) {
        this.verifier = verifier;
        this.host = host;
        this.locker = locker;
        this.delivered = delivered;
        this.voided = voided;
        fetcher = new PieceFetcher(verifier, host);
    }

    Delivery send(AvailabilityCertificate certificate) {
        var delivery = new Delivery(certificate);
        host.workers().run(() -> verifier.storage().certificate(certificate), verdict -> {
            if (verdict instanceof Rejected<AvailabilityCertificate>(Fault fault)) {
                delivery.fault = fault;
                complete(delivery, Instructions.NONE);
            } else if (!delivery.abandoned) {
                fetch(delivery);
            }
        });
        return delivery;
    }

    void abandon(Delivery delivery) {
        delivery.abandoned = true;
        List<Delivery> sharers = awaitingBatch.get(delivery.batch);
        if (sharers != null && sharers.remove(delivery) && sharers.isEmpty()) {
            awaitingBatch.remove(delivery.batch);
            fetcher.cancel(delivery.batch);
        }
    }

    void receive(NodeId sender, StorageMessage.Pieces pieces) {
        if (fetcher.awaits(sender, pieces)) {
            fetcher.receive(sender, pieces);
        } else {
            early.keep(sender, pieces);
        }
    }

    private void fetch(Delivery delivery) {
        List<Delivery> sharers = awaitingBatch.computeIfAbsent(delivery.batch, _ -> new ArrayList<>());
        sharers.add(delivery);
        if (sharers.size() == 1) {
            SignedHeader header = delivery.certificate.signedHeader();
            long startedMillis = host.clock().steadyMillis();
            fetcher.fetch(
                    delivery.certificate,
                    early.take(delivery.batch),
                    pieces -> host.workers().run(() -> check(header, pieces), checked -> {
                        host.monitor().time("fetch_and_check", host.clock().steadyMillis() - startedMillis);
                        onChecked(delivery.batch, checked);
                    }));
        }
    }

    /** Runs as a task. */
    private Checked check(SignedHeader signed, List<Verified<Piece>> pieces) {
        return switch (verifier.batches().batch(signed.header(), pieces)) {
            case Verified<List<Transaction>> sound -> new Sound(Instructions.of(sound.value()));
            case Rejected<List<Transaction>>(Fault fault) -> {
                var evidence = new Evidence.VoidBatch(
                        signed, pieces.stream().map(Verified::value).toList());
                yield new Voided(fault, verifier.evidence(evidence).orThrow());
            }
        };
    }

    private void onChecked(Hash batch, Checked checked) {
        Instructions transactions = switch (checked) {
            case Sound sound -> sound.transactions();
            case Voided(Fault fault, Verified<Evidence> evidence) -> {
                host.monitor().count("void_batches", 1);
                host.monitor().blame(evidence.value().accused(), fault);
                locker.keep(evidence);
                voided.accept(evidence.value().accused());
                yield Instructions.NONE;
            }
        };
        fetcher.cancel(batch);
        List<Delivery> sharers = awaitingBatch.remove(batch);
        if (sharers != null) {
            sharers.forEach(delivery -> complete(delivery, transactions));
        }
    }

    private void complete(Delivery delivery, Instructions transactions) {
        delivery.transactions = transactions;
        delivered.accept(delivery);
    }
}
