package granary.gateway.api;

import granary.client.trade.ProofBundle;
import granary.client.trade.Returns;
import granary.gateway.access.Signatories;
import granary.gateway.http.Problem;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.StepAccounts;
import granary.protocol.transaction.TransactionBody;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Finds the mistakes in a bulk that has not begun: whatever the ledger shows can never settle, whatever the balances are.
 * The bulk's other transactions would be paid around it. A freeze, like a lack of funds, may end before the transaction
 * runs, and is the ledger's to judge. A single transaction is left to the ledger too, whose refusal has a receipt.
 */
final class BulkCheck {
    private final Map<Long, Account> accounts;
    private final Map<HoldId, Hold> holds;
    private final ProofBundle records;

    /** The accounts and assets that the bulk's transactions so far create. */
    private final Set<Object> created = new HashSet<>();

    /** What they leave of the holds that they use. Nothing is left of one that they end. */
    private final Map<HoldId, Long> remaining = new HashMap<>();

    /** How much of each payment has been returned, on the ledger or by them. */
    private final Map<RecordKey, Long> returned;

    /** The accounts, holds and earlier returns that the bulk names must have been read. One that is not among them does not exist. */
    BulkCheck(
            Map<Long, Account> accounts, Map<HoldId, Hold> holds, Map<RecordKey, Long> returned, ProofBundle records) {
        this.accounts = accounts;
        this.holds = holds;
        this.returned = new HashMap<>(returned);
        this.records = records;
    }

    /** Throws the first mistake of the bulk's next transaction. */
    void requireSound(TransactionBody body) {
        var changed = new HashMap<Long, AccountStatus>();
        var newIssuers = new HashSet<Long>();
        LongConsumer open = number -> requireNotClosed(number, changed);
        for (Operation operation : body.operations()) {
            switch (operation) {
                case Operation.Transfer(long from, long to, var _) -> {
                    if (from == to) {
                        throw Problem.BAD_REQUEST.because("an account cannot pay itself");
                    }
                    LongStream.of(from, to).forEach(open);
                }
                case Operation.Return back -> {
                    LongStream.of(back.from(), back.to()).forEach(open);
                    giveBack(back);
                }
                case Operation.PlaceHold terms -> {
                    LongStream.of(terms.from(), terms.to()).forEach(open);
                    if (hasLapsed(terms)) {
                        throw Problem.BAD_REQUEST.because("the hold's expiry has passed");
                    }
                }
                case Operation.PostHold(HoldId hold, long amount) -> {
                    Operation.PlaceHold terms = active(body, hold);
                    LongStream.of(terms.poster(), terms.to()).forEach(open);
                    take(hold, amount);
                }
                // With the member's signature, a closed releaser is no obstacle.
                case Operation.ReleaseHold(HoldId hold) -> {
                    var _ = active(body, hold);
                    remaining.put(hold, 0L);
                }
                case Operation.Clear clear -> requireSound(body, clear, open);
                case Operation.Issue issue -> open.accept(issue.to());
                case Operation.Redeem redeem -> open.accept(redeem.from());
                case Operation.DefineAsset define -> {
                    open.accept(define.issuer());
                    newIssuers.add(define.issuer());
                    requireNew(
                            define.asset(),
                            "the asset",
                            records.issuerOf(define.asset()).isPresent());
                }
                case Operation.OpenAccount opening -> {
                    requireNew(opening.account(), "account", accounts.containsKey(opening.account()));
                    changed.put(opening.account(), AccountStatus.OPEN);
                }
                case Operation.SetStatus(long number, AccountStatus status) -> {
                    if (status != AccountStatus.CLOSED) {
                        open.accept(number);
                    } else if (newIssuers.contains(number)
                            || Optional.ofNullable(accounts.get(number))
                                    .filter(Account::issuer)
                                    .isPresent()) {
                        throw Problem.BAD_REQUEST.because(
                                "account %d is an issuer's, and can never be closed".formatted(number));
                    }
                    changed.put(number, status);
                }
                case Operation.Rekey rekey -> open.accept(rekey.account());
                // An issuer's own account cannot be closed.
                case Operation.IssuerControl control ->
                    StepAccounts.named(control).forEach(open::accept);
            }
        }
    }

    private void requireSound(TransactionBody body, Operation.Clear clear, LongConsumer open) {
        open.accept(clear.house());
        Account house = accounts.get(clear.house());
        boolean passesOver = Operation.Clear.passesOverCreditors(
                records.epoch().version(),
                body.operations(),
                number -> Optional.ofNullable(accounts.get(number)).map(Account::keys));
        for (NetPosition position : clear.positions()) {
            Account account = accounts.get(position.account());
            if (account == null || !passesOver) {
                open.accept(position.account());
            }
            if (house != null && account != null && !account.asset().equals(house.asset())) {
                throw Problem.WRONG_ASSET.because(
                        "account %d does not hold %s".formatted(account.number(), house.asset()));
            }
            if (position.hold()
                    .map(hold -> active(body, hold))
                    .filter(terms -> terms.from() != position.account() || !terms.isCoverFor(clear.house()))
                    .isPresent()) {
                throw Problem.UNKNOWN_HOLD.because("%s is no hold of account %d for house %d"
                        .formatted(position.hold().orElseThrow(), position.account(), clear.house()));
            }
            position.hold().ifPresent(hold -> {
                take(hold, -Math.clamp(position.amount(), -Long.MAX_VALUE, 0));
                remaining.put(hold, 0L);
            });
        }
    }

    private void giveBack(Operation.Return back) {
        var key = new RecordKey.OfReturns(back.from(), back.sequence());
        long paid =
                Returns.payment(records, back.from(), back.sequence()).entry().amount();
        long before = returned.getOrDefault(key, 0L);
        if (back.amount() > paid - before) {
            throw Problem.BAD_AMOUNT.because("that is more than entry %d paid%s"
                    .formatted(
                            back.sequence(), before == 0 ? "" : ", less its returns on the ledger and in this bulk"));
        }
        returned.put(key, before + back.amount());
    }

    /** Unlike a balance, a hold never grows. It must have been found {@link #active}. */
    private void take(HoldId hold, long amount) {
        long left = remaining.getOrDefault(hold, 0L);
        if (amount > left) {
            throw Problem.BAD_AMOUNT.because("that is more than is left of the hold " + hold);
        }
        remaining.put(hold, left - amount);
    }

    private void requireNotClosed(long number, Map<Long, AccountStatus> changed) {
        AccountStatus status = Optional.ofNullable(changed.get(number))
                .or(() -> Optional.ofNullable(accounts.get(number)).map(Account::status))
                .orElseThrow(() -> Problem.UNKNOWN_ACCOUNT.because("there is no account " + number));
        if (status == AccountStatus.CLOSED) {
            throw Problem.ACCOUNT_CLOSED.because("account %d is closed".formatted(number));
        }
    }

    private Operation.PlaceHold active(TransactionBody body, HoldId id) {
        Optional<Hold> filed = Optional.ofNullable(holds.get(id));
        Operation.PlaceHold terms = Signatories.placedBy(body, id)
                .or(() ->
                        filed.filter(hold -> hold.state() == Hold.State.ACTIVE).map(Hold::terms))
                .filter(found -> !hasLapsed(found))
                .orElseThrow(
                        () -> Problem.UNKNOWN_HOLD.because("the hold %s has ended, or was never placed".formatted(id)));
        if (remaining.computeIfAbsent(id, _ -> filed.map(Hold::remaining).orElse(terms.amount())) == 0) {
            throw Problem.UNKNOWN_HOLD.because("the hold %s is ended earlier in this bulk".formatted(id));
        }
        return terms;
    }

    /** Any proof tells a time that the ledger has reached. The gateway's clock may be wrong. */
    private boolean hasLapsed(Operation.PlaceHold terms) {
        return terms.expiresMillis() != Operation.PlaceHold.NEVER
                && terms.expiresMillis()
                        < records.proofOf(new RecordKey.OfBook(0))
                                .seal()
                                .attestation()
                                .timeMillis();
    }

    private void requireNew(Object name, String kind, boolean exists) {
        if (exists || !created.add(name)) {
            throw Problem.BAD_REQUEST.because(
                    "%s %s %s".formatted(kind, name, exists ? "exists already" : "is made twice"));
        }
    }
}
