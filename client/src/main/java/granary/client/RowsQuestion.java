package granary.client;

import granary.protocol.message.ClientMessage;
import granary.protocol.state.AccountRange;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Optional;

/** Asks for a range of the table of founding accounts. */
record RowsQuestion(AccountRange range) implements Question<ClientMessage.Accounts, RowsQuestion.Proven> {
    record Proven(Seal seal, ProvenAccounts rows) {
        Reading reading() {
            return new Reading(seal, rows.accounts());
        }
    }

    @Override
    public ClientMessage message(long request, long floorHeight) {
        return new ClientMessage.Read(request, range, floorHeight);
    }

    @Override
    public Class<ClientMessage.Accounts> replyType() {
        return ClientMessage.Accounts.class;
    }

    @Override
    public int hashes(ClientMessage.Accounts reply) {
        ProvenAccounts rows = reply.accounts();
        return 4 * rows.accounts().size() + rows.path().siblings().size();
    }

    @Override
    public Optional<Proven> check(Verifier verifier, Verified<Seal> seal, ClientMessage.Accounts reply) {
        ProvenAccounts rows = reply.accounts();
        return rows.range().equals(range)
                        && verifier.execution().accounts(seal, rows).holds()
                ? Optional.of(new Proven(seal.value(), rows))
                : Optional.empty();
    }
}
