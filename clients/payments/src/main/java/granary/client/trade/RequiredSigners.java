package granary.client.trade;

import granary.client.sign.Wallet;
import granary.client.trade.TradeException.Reason;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Member;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** Works out which parties must sign some operations, and which of their keys a body should name. */
final class RequiredSigners {
    private final ReferencedRecords referenced;
    private final Collection<PublicKey> named;
    private final SequencedSet<Party> parties = new LinkedHashSet<>();

    /** The issuers that must consent to an opening. That depends on their assets' state, so none is the origin for it. */
    private final SequencedSet<Party> consenting = new LinkedHashSet<>();

    private final Map<Long, AccountStatus> statusSet = new HashMap<>();

    /** @param named keys that are to sign, which decide wherever the rules allow more than one set of parties */
    RequiredSigners(List<Operation> operations, ReferencedRecords referenced, Collection<PublicKey> named) {
        this.referenced = referenced;
        this.named = named;
        operations.forEach(operation -> parties.addAll(signing(operation)));
    }

    List<Party> all() {
        return Stream.concat(parties.stream(), consenting.stream()).distinct().toList();
    }

    /**
     * The origin depends on the operations alone, so the same id for the same operations can never run twice. Only a
     * release has a choice of parties, and a hold is released at most once.
     */
    long origin() {
        return parties.stream()
                .filter(party ->
                        party instanceof Party.OfAccount(long number, var _) && !referenced.isOpenedHere(number))
                .findFirst()
                .orElse(parties.getFirst())
                .origin();
    }

    /** Every key that a body names must sign, so of an account's keys it names only as many as the account needs. */
    List<PublicKey> chooseKeys(Wallet wallet) {
        var chosen = new LinkedHashSet<PublicKey>();
        for (Party party : all()) {
            chosen.addAll(party.keys().keys().stream()
                    .sorted(Comparator.<PublicKey, Boolean>comparing(key -> !named.contains(key))
                            .thenComparing(key -> !chosen.contains(key))
                            .thenComparing(key -> party.signerIn(wallet, key).isEmpty()))
                    .limit(party.keys().threshold())
                    .toList());
        }
        for (PublicKey key : named) {
            if (!chosen.contains(key)) {
                throw Reason.NOT_A_SIGNER.because("these operations need no signature from the key " + key);
            }
        }
        if (chosen.size() > TransactionBody.MAX_SIGNERS) {
            throw Reason.TOO_LARGE.because("these operations need %d signatures, and a transaction has at most %d"
                    .formatted(chosen.size(), TransactionBody.MAX_SIGNERS));
        }
        return List.copyOf(chosen);
    }

    private List<Party> signing(Operation operation) {
        return switch (operation) {
            case Operation.Transfer transfer -> List.of(account(transfer.from()));
            case Operation.DefineAsset(AssetId id, var _, long issuer, var _) ->
                List.of(account(issuer), member(id.member()));
            case Operation.Return back -> List.of(account(back.from()));
            case Operation.Issue issue -> List.of(issuer(issue.asset()));
            case Operation.Redeem(AssetId id, long from, var _) -> List.of(account(from), issuer(id));
            case Operation.OpenAccount opening -> {
                if (referenced.needsConsent(opening)) {
                    consenting.add(issuer(opening.asset()));
                }
                yield List.of(memberOf(opening.account()));
            }
            case Operation.SetStatus(long number, AccountStatus status) -> {
                statusSet.put(number, status);
                yield List.of(memberOf(number));
            }
            case Operation.Rekey(long number, var _) ->
                statusOf(number) == AccountStatus.FROZEN
                        ? List.of(account(number), memberOf(number))
                        : List.of(account(number));
            case Operation.PlaceHold terms ->
                isMemberNamed(terms.from())
                        ? List.of(account(terms.from()), memberOf(terms.from()))
                        : List.of(account(terms.from()));
            case Operation.PostHold(HoldId id, var _) ->
                List.of(account(referenced.terms(id).poster()));
            case Operation.ReleaseHold(HoldId id) -> releasing(referenced.terms(id));
            case Operation.Clear clear -> List.of(account(clear.house()));
            case Operation.IssuerControl control -> List.of(issuer(control.asset()));
        };
    }

    /** The payer's member must join a releaser that is not open, and with it the payee can stand in for the releaser. */
    private List<Party> releasing(Operation.PlaceHold terms) {
        Party releaser = account(terms.releaser());
        Party payee = account(terms.to());
        if (isMemberNamed(terms.from())) {
            return List.of(
                    isNamed(payee) && !releaser.keys().isSatisfiedBy(List.copyOf(named)) ? payee : releaser,
                    memberOf(terms.from()));
        }
        return statusOf(terms.releaser()) == AccountStatus.OPEN
                ? List.of(releaser)
                : List.of(releaser, memberOf(terms.from()));
    }

    /** A member that has been removed has no key to name. */
    private boolean isMemberNamed(long account) {
        Member member =
                referenced.epoch().members().get(referenced.account(account).member());
        return member.hasClientKey() && named.contains(member.clientKey());
    }

    private boolean isNamed(Party party) {
        return party.keys().keys().stream().anyMatch(named::contains);
    }

    private AccountStatus statusOf(long number) {
        return statusSet.getOrDefault(number, referenced.account(number).status());
    }

    private Party account(long number) {
        return new Party.OfAccount(number, referenced.account(number).keys());
    }

    private Party issuer(AssetId id) {
        return account(referenced.asset(id).issuer());
    }

    private Party memberOf(long account) {
        return member(referenced.account(account).member());
    }

    private Party member(int number) {
        Member member = referenced.epoch().members().get(number);
        if (!member.hasClientKey()) {
            throw Reason.MISSING_SIGNER.because(
                    "member %d must sign, but it has been removed, and no charter has named a key for its accounts"
                            .formatted(number));
        }
        return new Party.OfMember(number, member.name(), Keyring.of(member.clientKey()));
    }
}
