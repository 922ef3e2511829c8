package granary.testbed.sim.check;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Vote;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signed;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Remembers what nodes sent while they were faulty, which is all that may be held against one that has been reclaimed.
 * A message can be blamed only by a process that has just received it. A void batch can be judged at any time. A blame
 * for a bad piece needs one of the {@link BadPieces}.
 */
final class PastLies implements Observer {
    /** A blame names no message, so it is put down to any that the accuser may still have been checking. */
    private static final long CHECK_MILLIS = 2000;

    /** A void batch is blamed for one of these. The evidence that an executor then keeps names the batch. */
    private static final Set<Fault> OF_BATCHES = EnumSet.of(
            Fault.BAD_CODING,
            Fault.FALSE_WORK,
            Fault.MALFORMED,
            Fault.OVERSIZED,
            Fault.BAD_SIGNATURE,
            Fault.WRONG_NETWORK);

    /** When each process, in its present life and by its unpaused time, last received something from each liar. */
    private final Map<SimProcess, Map<Principal, Long>> heardMillis = new HashMap<>();

    private final Set<Message> sentAfterReclaim = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<SignedHeader> liarsBatches = new HashSet<>();
    private final Set<Principal> lyingDispersers = new HashSet<>();
    private final Map<SimProcess, Map<Long, Vote>> firstProposals = new HashMap<>();
    private final Set<Signed<Vote>> liarsSecondProposals = new HashSet<>();
    private final BadPieces badPieces;

    PastLies(Supplier<Verifier> verifier) {
        badPieces = new BadPieces(verifier, CHECK_MILLIS);
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof StorageMessage.Store store) {
            badPieces.learn(store.signedHeader().header());
        } else if (message instanceof StorageMessage.StripeRequest request) {
            badPieces.learn(request);
        } else if (message instanceof OrderingMessage.Proposed proposal) {
            noteProposal(from, proposal.vote());
        }
        if (from.isHonest() && from.wasEverFaulty()) {
            sentAfterReclaim.add(message);
        } else if (!from.isHonest()
                && from instanceof SimNode liar
                && message instanceof StorageMessage.Store store
                && store.signedHeader().header().disperser().equals(liar.id())) {
            liarsBatches.add(store.signedHeader());
            lyingDispersers.add(liar.id());
        }
    }

    private void noteProposal(SimProcess leader, Signed<Vote> signed) {
        Vote vote = signed.statement();
        Vote first =
                firstProposals.computeIfAbsent(leader, _ -> new HashMap<>()).computeIfAbsent(vote.view(), _ -> vote);
        if (!leader.isHonest() && !vote.equals(first)) {
            liarsSecondProposals.add(signed);
        }
    }

    @Override
    public void delivered(SimMessage envelope) {
        if (envelope.from() instanceof SimNode sender
                && sender.wasEverFaulty()
                && !sentAfterReclaim.contains(envelope.message())) {
            heardMillis
                    .computeIfAbsent(envelope.to(), _ -> new HashMap<>())
                    .put(sender.id(), envelope.to().unpausedMillis());
            badPieces.received(envelope.to(), sender.id(), envelope.message());
        }
    }

    @Override
    public void stopped(SimProcess process) {
        heardMillis.remove(process);
        badPieces.forget(process);
    }

    /** Must be told each blame once, also while the accused still lies, since a bad piece explains only one. */
    boolean explain(SimProcess accuser, Peer accused, Fault fault) {
        return (OF_BATCHES.contains(fault) && lyingDispersers.contains(accused.principal()))
                || badPieces.spend(accuser, accused.principal(), fault)
                || (fault != Fault.BAD_PIECE && hasJustHeard(accuser, accused));
    }

    private boolean hasJustHeard(SimProcess accuser, Peer accused) {
        Long heard = heardMillis.getOrDefault(accuser, Map.of()).get(accused.principal());
        return heard != null && accuser.unpausedMillis() - heard <= CHECK_MILLIS;
    }

    /** A seat that is to be reclaimed signs no false root. Only its batches convict it, or a block that its liar proposed in place of another. */
    boolean explain(Evidence evidence) {
        return switch (evidence) {
            case Evidence.VoidBatch batch -> liarsBatches.contains(batch.signedHeader());
            case Evidence.ConflictingVotes votes ->
                liarsSecondProposals.contains(votes.first()) || liarsSecondProposals.contains(votes.second());
            default -> false;
        };
    }
}
