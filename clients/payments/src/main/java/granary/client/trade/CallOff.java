package granary.client.trade;

import granary.client.sign.Wallet;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.register.Account;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Signs the transaction that calls off a draft: one that has the draft's ticket and nothing else. */
public interface CallOff {
    Transaction signedAt(long ledgerMillis);

    /**
     * Finds a party, or a party's member, for which the wallet can sign now. A member is preferred, since others cannot use up its places.
     *
     * @param present gives the accounts' present keys, which may be newer than the draft's
     * @param allowed says whether the caller may act for an origin
     */
    static CallOff of(Draft draft, ProofBundle present, Wallet wallet, LongPredicate allowed) {
        Ticket ticket = draft.body().ticket();
        if (ticket == null) {
            throw TradeException.Reason.BAD_DRAFT.because(
                    "only a draft with a deadline can be called off. This one lapses at "
                            + Instant.ofEpochMilli(draft.closesMillis()));
        }
        for (Party party : draft.parties()) {
            int member = party instanceof Party.OfMember own
                    ? own.number()
                    : draft.referencedRecords().account(party.origin()).member();
            Optional<Signer> key = wallet.memberKey(member);
            // An account that the draft would open gives its member no right yet, but that member is a party itself.
            if (key.isPresent() && allowed.test(Origins.ofMember(member))) {
                return by(Origins.ofMember(member), List.of(key.get()), ticket, present.genesis());
            }
        }
        for (Party party : draft.parties()) {
            if (party instanceof Party.OfAccount
                    && allowed.test(party.origin())
                    && present.proofOf(party.origin()).account().isPresent()) {
                Account account = present.account(party.origin());
                List<Signer> keys = wallet.signersFor(account);
                if (keys.size() == account.keys().threshold()) {
                    return by(account.number(), keys, ticket, present.genesis());
                }
            }
        }
        throw TradeException.Reason.MISSING_SIGNER.because(draft.parties().stream()
                .map(Party::toString)
                .collect(Collectors.joining(
                        ", ", "calling it off takes the keys of one of its parties, or of that party's member: ", "")));
    }

    private static CallOff by(long origin, List<Signer> signers, Ticket ticket, Genesis genesis) {
        return ledgerMillis -> {
            var body = new TransactionBody(
                    TransactionBody.networkTag(genesis),
                    TransactionId.at(ledgerMillis, new SecureRandom()),
                    origin,
                    signers.stream().map(Signer::publicKey).toList(),
                    List.of(),
                    "",
                    Bytes.EMPTY,
                    null,
                    ticket);
            return Transaction.signTogether(genesis, List.of(body), signers).getFirst();
        };
    }
}
