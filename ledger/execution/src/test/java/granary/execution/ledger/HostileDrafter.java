package granary.execution.ledger;

import static granary.execution.ledger.ChangingMarket.BORROWER;
import static granary.execution.ledger.ChangingMarket.CASH;
import static granary.execution.ledger.ChangingMarket.GENESIS;
import static granary.execution.ledger.ChangingMarket.LENDER;
import static granary.execution.ledger.ChangingMarket.LIEN;

import granary.client.trade.Draft;
import granary.client.trade.Party;
import granary.client.trade.TradeException;
import granary.protocol.codec.Encodable;
import granary.protocol.crypto.Ed25519;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Writes draft files by hand, with any operations, any id, and for each record an old proof, a new one or none. */
final class HostileDrafter {
    /** The old ones, and then the new ones. */
    static final List<RecordProof> PROOFS = new ArrayList<>();

    private static final ChangingMarket MARKET = new ChangingMarket(market -> PROOFS.addAll(market.proofs()));
    private static final Operation.Return RETURN = Fixture.returnOf(
            MARKET.blocks,
            1,
            MARKET.blocks.getFirst().entries().count() - 1,
            40,
            MARKET.seal().executors(),
            GENESIS);
    private static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);
    private static final TransactionId FRESH = ChangingMarket.idOf(9);
    private static final long STRIDE_MILLIS = 285_000;

    record File(TransactionBody body, List<RecordProof> proofs) {
        /** Returns what a signer makes of it, which is nothing if the signer refuses it. */
        Optional<Draft> read() {
            String records =
                    proofs.stream().map(proof -> '"' + base64(proof) + '"').collect(Collectors.joining(","));
            try {
                return Optional.of(Draft.read("""
                        {"format": "granary-draft-1", "network": "%s", "body": "%s", "signatures": [], "proofs": {"records": [%s]}}
                        """.formatted(GENESIS.network(), base64(body), records), VERIFIER));
            } catch (TradeException _) {
                return Optional.empty();
            }
        }
    }

    private final SplittableRandom random;
    private final long origin;
    private final TransactionId id;

    private HostileDrafter(long seed) {
        random = new SplittableRandom(seed);
        origin = pick(BORROWER, BORROWER, LENDER);
        id = pick(LIEN.id(), FRESH, FRESH, FRESH.withTime(FRESH.timeMillis() + 2 * 86_400_000));
    }

    static File write(long seed) {
        return new HostileDrafter(seed).write();
    }

    static String base64(Encodable value) {
        return Base64.getEncoder().encodeToString(value.encode());
    }

    private File write() {
        var operations = new ArrayList<Operation>(List.of(ChangingMarket.lien(origin, 100)));
        for (int more = random.nextInt(1, 4); more > 0; more--) {
            operations.add(operation());
        }
        if (operations.contains(RETURN)) {
            operations.removeIf(Operation.Clear.class::isInstance);
        }
        List<RecordProof> proofs = PROOFS.stream()
                .map(RecordProof::key)
                .distinct()
                .filter(key -> !(key instanceof RecordKey.OfBook || key instanceof RecordKey.OfCatalogue))
                .filter(key -> random.nextInt(key instanceof RecordKey.OfHold ? 4 : 50) > 0)
                .map(key -> pick(
                        PROOFS.stream().filter(proof -> proof.key().equals(key)).toArray(RecordProof[]::new)))
                .toList();
        TransactionBody body = ChangingMarket.body(
                origin,
                id,
                ChangingMarket.KEYS.stream().filter(_ -> random.nextInt(12) > 0).toList(),
                operations);
        var single = new File(body, proofs);
        return single.read()
                .filter(_ -> random.nextInt(4) > 0)
                .map(draft -> new Ticket(
                        body.hash(),
                        id.closesMillis(GENESIS.timing()) + 2 * STRIDE_MILLIS,
                        draft.parties().stream()
                                .map(Party::origin)
                                .distinct()
                                .sorted()
                                .toList()))
                .map(ticket -> new File(body.withTicket(ticket), proofs))
                .orElse(single);
    }

    private Operation operation() {
        return switch (random.nextInt(22)) {
            case 0 -> new Operation.Transfer(origin, account(), amount());
            case 1 -> new Operation.Issue(CASH, account(), amount());
            case 2 -> new Operation.Redeem(CASH, origin, amount());
            case 3 ->
                new Operation.DefineAsset(pick(CASH, new AssetId(1, "EUR")), Market.GOODS, 1, IssuerPowers.CONSENT);
            case 4, 5, 6 ->
                new Operation.OpenAccount(
                        pick(10L, 10L, 11L, LENDER, 1L << 52 | 1L << 45), CASH, ChangingMarket.keys("borrower"));
            case 7 -> new Operation.SetStatus(account(), pick(AccountStatus.values()));
            case 8, 9 -> new Operation.Rekey(account(), ChangingMarket.keys("new"));
            case 10 -> ChangingMarket.lien(origin, amount());
            case 11, 12 -> new Operation.PostHold(hold(), amount());
            case 13, 14 -> new Operation.ReleaseHold(hold());
            case 15, 16 -> {
                long paid = amount();
                yield new Operation.Clear(
                        LENDER,
                        List.of(
                                new NetPosition(BORROWER, -paid, Optional.of(hold())),
                                new NetPosition(ChangingMarket.REKEYED, paid, Optional.empty())));
            }
            case 17 -> RETURN;
            case 18 -> new Operation.SetRestricted(CASH, random.nextBoolean());
            case 19 -> new Operation.SetMemberConsent(CASH, 0, pick(Consent.values()));
            case 20 -> new Operation.SetAccountConsent(CASH, account(), pick(Consent.GIVEN, Consent.WITHDRAWN));
            default -> new Operation.SetIssuerFreeze(CASH, account(), random.nextBoolean());
        };
    }

    private HoldId hold() {
        TransactionId second = id.withTime(id.timeMillis() + STRIDE_MILLIS);
        return pick(
                LIEN, LIEN, LIEN, new HoldId(origin, id, 0), new HoldId(origin, id, 0), new HoldId(origin, second, 0));
    }

    private long account() {
        return random.nextLong(BORROWER, ChangingMarket.REKEYED + 1);
    }

    private long amount() {
        return random.nextLong(1, 100);
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
