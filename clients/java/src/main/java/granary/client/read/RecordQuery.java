package granary.client.read;

import granary.client.peer.DecodedSize;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Optional;

/** A query for the record under one key of the register, or for proof that there is none. */
record RecordQuery(RecordKey key) implements ReadQuery<ClientMessage.Found, RecordProof> {
    @Override
    public ClientMessage message(long request, long floorHeight) {
        return new ClientMessage.Lookup(request, key, floorHeight);
    }

    @Override
    public Class<ClientMessage.Found> replyType() {
        return ClientMessage.Found.class;
    }

    @Override
    public int leaves() {
        return 1;
    }

    @Override
    public boolean fits(ClientMessage.Found reply) {
        return reply.records().answers(key);
    }

    @Override
    public long bytes(ClientMessage.Found reply) {
        return DecodedSize.of(reply.records());
    }

    @Override
    public Optional<RecordProof> check(Verifier verifier, Verified<Seal> seal, ClientMessage.Found reply) {
        ProvenRecords proven = reply.records();
        return verifier.register().records(seal, proven).holds()
                ? Optional.of(new RecordProof(key, proven, seal.value()))
                : Optional.empty();
    }
}
