package granary.client.interbank;

import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.register.Account;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * A multilateral netting, which settles the obligations among several banks in one transaction. Each bank hands the
 * others back their money, and is paid, or pays, only the difference.
 *
 * <p>An obligation is a balance: what one bank holds of another's money. The transaction that pays for it also takes it
 * away. So it cannot be settled twice, however many nettings are drafted, and nobody needs a record of earlier ones.
 */
public final class Netting {
    /** What a bank owes the others, and is owed by them, in minor units. */
    public record Position(long owes, long isOwed) {
        public long net() {
            return isOwed - owes;
        }

        private Position plus(Position other) {
            return new Position(owes + other.owes, isOwed + other.isOwed);
        }
    }

    private final NettingScheme scheme;
    private final SortedMap<Integer, Position> positions = new TreeMap<>();
    private final List<Operation> operations = new ArrayList<>();
    private long gross;

    private Netting(NettingScheme scheme, ToLongFunction<Account> handedBack) {
        this.scheme = scheme;
        for (Account claim : scheme.claims()) {
            long amount = handedBack.applyAsLong(claim);
            if (amount > Long.MAX_VALUE - gross) {
                throw new TradeException(Reason.TOO_LARGE, "the obligations add up to more than the largest amount");
            }
            if (amount > 0) {
                int debtor = claim.asset().member();
                gross += amount;
                operations.add(new Transfer(claim.number(), numberOf(scheme.own(), debtor), amount));
                positions.merge(debtor, new Position(amount, 0), Position::plus);
                positions.merge(claim.member(), new Position(0, amount), Position::plus);
            }
        }
        payDifferences();
    }

    /** Nets all that the scheme's proofs show to be owed, except by or to the banks that are left out. */
    public static Netting of(NettingScheme scheme, Set<Integer> leftOut) {
        for (int bank : leftOut) {
            if (!scheme.settlement().containsKey(bank)) {
                throw new TradeException(
                        Reason.MALFORMED,
                        "member %d cannot be left out, since it is not in the scheme".formatted(bank));
            }
        }
        var netting = new Netting(
                scheme,
                claim -> leftOut.contains(claim.member())
                                || leftOut.contains(claim.asset().member())
                        ? 0
                        : claim.balance());
        if (netting.operations.size() > TransactionBody.MAX_OPERATIONS) {
            throw new TradeException(
                    Reason.TOO_LARGE,
                    "this netting takes %d transfers, and a transaction has at most %d. Leave a bank out of it"
                            .formatted(netting.operations.size(), TransactionBody.MAX_OPERATIONS));
        }
        return netting;
    }

    /**
     * Returns the netting that somebody else's operations make, if they are exactly a netting of this scheme. Balances
     * are not checked: the ledger refuses to hand back more than is held, and any smaller amount is just as fair.
     */
    public static Optional<Netting> in(List<Operation> operations, NettingScheme scheme) {
        var paidFrom = new HashMap<Long, Long>();
        for (Operation operation : operations) {
            if (operation instanceof Transfer transfer) {
                paidFrom.put(transfer.from(), transfer.amount());
            }
        }
        return Optional.of(new Netting(scheme, claim -> paidFrom.getOrDefault(claim.number(), 0L)))
                .filter(netting -> netting.operations.equals(operations));
    }

    /** Returns the transfers, of which there are none if nothing is owed. */
    public List<Operation> operations() {
        return List.copyOf(operations);
    }

    /**
     * Returns the only id that a netting with these operations may have at that time. Its other bits come from a hash, so
     * a drafter cannot give it the id of a bank's pending transaction, which would cancel that one.
     */
    public static TransactionId idAt(long timeMillis, List<Operation> operations) {
        Hash hash = HashDomain.LEAF.hash(
                out -> out.text("netting id").i64(timeMillis).each(operations));
        return new TransactionId(timeMillis << 16 | 0x7000 | hash.word0() >>> 52, hash.word1() >>> 2 | 1L << 63);
    }

    /** Returns each bank's position. */
    public SortedMap<Integer, Position> positions() {
        return new TreeMap<>(positions);
    }

    /** Returns the sum of the obligations. */
    public long gross() {
        return gross;
    }

    /** Returns how much settlement money moves. */
    public long net() {
        return positions.values().stream()
                .mapToLong(position -> Math.max(0, position.net()))
                .sum();
    }

    /** Returns, for each bank that is short, how much more its settlement account would need. */
    public SortedMap<Integer, Long> shortfalls() {
        var lacking = new TreeMap<Integer, Long>();
        positions.forEach((bank, position) -> {
            long has = Objects.requireNonNull(scheme.settlement().get(bank)).balance();
            if (-position.net() > has) {
                lacking.put(bank, -position.net() - has);
            }
        });
        return lacking;
    }

    /** Says of each account that would have the whole netting refused what stops it. */
    public List<String> obstacles(ProofBundle proofBundle) {
        var found = new LinkedHashSet<String>();
        for (Operation operation : operations) {
            Account payer = proofBundle.account(((Transfer) operation).from());
            Account payee = proofBundle.account(((Transfer) operation).to());
            payer.whyCannotPay().ifPresent(why -> found.add(nameOf(payer) + " " + why));
            payee.whyCannotBePaid(proofBundle.asset(payee.asset()))
                    .ifPresent(why -> found.add(nameOf(payee) + " " + why));
        }
        return List.copyOf(found);
    }

    private static String nameOf(Account account) {
        return "account %d of member %d".formatted(account.number(), account.member());
    }

    /** Each transfer clears a debtor or a creditor, so there are fewer transfers than banks. */
    private void payDifferences() {
        var due = new TreeMap<Integer, Long>();
        positions.forEach((bank, position) -> due.put(bank, Math.max(0, position.net())));
        positions.forEach((debtor, position) -> {
            long owing = -position.net();
            for (Map.Entry<Integer, Long> creditor : due.entrySet()) {
                long amount = Math.min(owing, creditor.getValue());
                if (amount > 0) {
                    operations.add(new Transfer(
                            numberOf(scheme.settlement(), debtor),
                            numberOf(scheme.settlement(), creditor.getKey()),
                            amount));
                    creditor.setValue(creditor.getValue() - amount);
                    owing -= amount;
                }
            }
        });
    }

    private static long numberOf(Map<Integer, Account> byBank, int bank) {
        return Objects.requireNonNull(byBank.get(bank)).number();
    }
}
