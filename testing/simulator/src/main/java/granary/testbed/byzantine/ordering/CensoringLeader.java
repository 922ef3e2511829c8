package granary.testbed.byzantine.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.RepeatedProposal;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.message.StorageMessage.SignTogether;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Proposes on time and votes as it should, but its blocks name no honest lane's batch. It fills them with junk from
 * Byzantine lanes and dates them ahead, so that the next leaders find the spare capacity used up and not yet refilled.
 * It tells peers that follow the chain or backfill from it that it has no block. It passes on no certificate of votes, and proposes no opening block.
 * In each of its turns it asks every holder to sign again, one by one, for the batches that it has last heard of.
 */
public final class CensoringLeader extends ByzantineBehaviour {
    private static final int MAX_JUNK_BATCHES = 4096;

    private final BlockForger forger;

    /** The liars' batches that it has seen in no block, each with its acknowledgements by holder. */
    private final LinkedHashMap<SignedHeader, Map<Integer, CertificateBuilder.Part>> junk = new LinkedHashMap<>();

    private final BoundedCache<SignedHeader, Boolean> proposed = new BoundedCache<>(MAX_JUNK_BATCHES);

    private final LinkedHashSet<BatchHeader> lastHeardOf = new LinkedHashSet<>();

    public CensoringLeader(AdversaryContext context) {
        super(context);
        forger = new BlockForger(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        switch (message) {
            case BlocksRequest _, HistoryRequest _, BlockRequest _ -> context.told();
            case TipRequest(long nonce) -> {
                context.told();
                context.send(sender, new Tip(nonce, BlockHeader.first(context.genesis()), null, null));
            }
            default -> {
                note(sender, message);
                context.deliver(sender, message);
            }
        }
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Proposal proposal -> {
                context.told();
                forger.replace(proposal, context.uses(LieVariant.AHEAD), this::fillWithJunk)
                        .ifPresent(censored -> context.send(to, censored));
                context.send(context.genesis().storage().nodes(), new SignAlone(List.copyOf(lastHeardOf)));
                context.send(
                        context.genesis().storage().nodes(),
                        new SignTogether(
                                0, lastHeardOf.stream().map(BatchHeader::id).toList()));
            }
            case Certified _, OpeningProposal _, RepeatedProposal _ -> context.told();
            case Cast(var vote) when forger.hasReplaced(vote.statement()) -> {}
            default -> context.send(to, message);
        }
    }

    @Override
    public Message inHindsight(Message message) {
        return forger.inHindsight(message);
    }

    private void note(Peer sender, Message message) {
        forger.note(message);
        if (message instanceof Proposal(Block block, var _)) {
            forget(block.certificate());
        } else if (message instanceof Acknowledged(var acknowledgement, var _)
                && !context.adversaryPlan().isLying(sender.principal())) {
            for (SignedHeader signed : acknowledgement.batches()) {
                if (lastHeardOf.add(signed.header()) && lastHeardOf.size() > StorageMessage.MAX_OFFERED) {
                    lastHeardOf.removeFirst();
                }
                if (context.adversaryPlan().isLying(signed.header().disperser()) && !proposed.has(signed)) {
                    junk.computeIfAbsent(signed, _ -> new TreeMap<>())
                            .putIfAbsent(acknowledgement.holder(), CertificateBuilder.Part.of(acknowledgement));
                }
            }
            while (junk.size() > MAX_JUNK_BATCHES) {
                junk.pollFirstEntry();
            }
        }
    }

    /** Voters refuse a block that draws on the spare while executors are behind, so a full one is not always the worst. */
    private AvailabilityCertificate fillWithJunk(long timeMillis, BlockBudget budget) {
        var builder = new CertificateBuilder(context.genesis().storage());
        long maxWeight = context.uses(LieVariant.JUNK) ? context.share(Block.STANDARD_WEIGHT) : 0;
        junk.forEach((signed, parts) -> {
            BatchHeader header = signed.header();
            if (header.mayBeOrderedAt(timeMillis)
                    && budget.allows(header)
                    && budget.weight() + header.weight() <= maxWeight
                    && builder.add(signed, parts.values())) {
                budget.charge(header);
            }
        });
        AvailabilityCertificate certificate = builder.build();
        forget(certificate);
        return certificate;
    }

    private void forget(AvailabilityCertificate certificate) {
        for (SignedHeader signed : certificate.batches()) {
            junk.remove(signed);
            proposed.put(signed, true);
        }
    }
}
