package granary.client.read;

import granary.client.answer.RangeReading;
import granary.client.peer.DecodedSize;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Optional;

/** A query for a range of the register's leaves, with their Merkle proof. */
public record RangeQuery(LeafRange range) implements ReadQuery<ClientMessage.Found, RangeReading> {
    @Override
    public ClientMessage message(long request, long floorHeight) {
        return new ClientMessage.Read(request, range, floorHeight);
    }

    @Override
    public Class<ClientMessage.Found> replyType() {
        return ClientMessage.Found.class;
    }

    @Override
    public int leaves() {
        return 1 << range.level();
    }

    @Override
    public boolean fits(ClientMessage.Found reply) {
        return reply.records().range().equals(range) && reply.records().leaves().size() <= leaves();
    }

    @Override
    public long bytes(ClientMessage.Found reply) {
        return DecodedSize.of(reply.records());
    }

    @Override
    public Optional<RangeReading> check(Verifier verifier, Verified<Seal> seal, ClientMessage.Found reply) {
        ProvenRecords proven = reply.records();
        return verifier.register().records(seal, proven).holds()
                ? Optional.of(new RangeReading(seal.value(), proven.records()))
                : Optional.empty();
    }
}
