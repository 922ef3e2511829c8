package granary.client.read;

import granary.client.peer.DecodedSize;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Optional;

/** A query for many accounts or holds under one seal and one Merkle proof. Each gets a proof of its own from that. */
record KeysQuery(List<RecordKey> keys) implements ReadQuery<ClientMessage.Leaves, List<RecordProof>> {
    /** With its part of the proof, a key takes as much of a link as this many leaves of a range. */
    private static final int LEAVES_PER_KEY = 4;

    @Override
    public ClientMessage message(long request, long floorHeight) {
        return new ClientMessage.LeavesRequest(request, keys, floorHeight);
    }

    @Override
    public Class<ClientMessage.Leaves> replyType() {
        return ClientMessage.Leaves.class;
    }

    @Override
    public int leaves() {
        return LEAVES_PER_KEY * keys.size();
    }

    @Override
    public boolean fits(ClientMessage.Leaves reply) {
        return reply.leafCount() <= keys.size();
    }

    @Override
    public long bytes(ClientMessage.Leaves reply) {
        return DecodedSize.of(reply.leaves());
    }

    @Override
    public Optional<List<RecordProof>> check(Verifier verifier, Verified<Seal> seal, ClientMessage.Leaves reply) {
        return verifier.register().records(seal, keys, reply.leaves()) instanceof Verified<List<RecordProof>> proofs
                ? Optional.of(proofs.value())
                : Optional.empty();
    }
}
