package granary.client;

import granary.protocol.message.ClientMessage;
import granary.protocol.register.Branch;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Optional;

/** Asks for a branch of the register, which may be the place of one record. */
record BranchQuestion(Branch branch) implements Question<ClientMessage.Found, BranchQuestion.Proven> {
    record Proven(Seal seal, ProvenRecords records) {}

    @Override
    public ClientMessage message(long request, long floorHeight) {
        return new ClientMessage.Lookup(request, branch, floorHeight);
    }

    @Override
    public Class<ClientMessage.Found> replyType() {
        return ClientMessage.Found.class;
    }

    @Override
    public int hashes(ClientMessage.Found reply) {
        return 8 * reply.records().records().size() + reply.records().depth();
    }

    @Override
    public Optional<Proven> check(Verifier verifier, Verified<Seal> seal, ClientMessage.Found reply) {
        return branch.isAnsweredBy(reply.records(), seal.value().state().registerRoot())
                ? Optional.of(new Proven(seal.value(), reply.records()))
                : Optional.empty();
    }
}
