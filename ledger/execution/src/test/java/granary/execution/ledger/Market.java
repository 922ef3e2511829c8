package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.SetStatus;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A ledger of two members and six accounts, on which each transaction runs in a block of its own and is audited. A signer is
 * named by a number, which for an account is its own.
 */
public final class Market {
    /** The members, as signers. The cooperative has the even accounts, and the bank the odd ones. */
    static final long COOPERATIVE = -1;

    static final long BANK = -2;

    static final long EMPTY_ACCOUNT = 4;
    static final long FULL_ACCOUNT = 5;
    static final long NO_ACCOUNT = 99;
    static final AssetId CASH = new AssetId(1, "USD");
    static final AssetId WHEAT = new AssetId(0, "WHEAT");
    public static final Goods GOODS = new Goods.Currency("Dollar", 2);

    final Fixture fixture;
    private final Auditor auditor;
    private final Ledger ledger;
    private ExecutedBlock last;

    Market() {
        this(RecordLimits.STANDARD);
    }

    /** Each member starts with three accounts. */
    Market(RecordLimits limits) {
        this(limits, ProtocolVersions.newest());
    }

    Market(RecordLimits limits, int version) {
        fixture = new Fixture(List.of(1000L, 1000L, 1000L, 1000L, 0L, Long.MAX_VALUE - 100), 2, limits, version);
        auditor = new Auditor(fixture);
        ledger = fixture.open(1);
        last = runBlock(Fixture.START_MILLIS + 1, List.of());
    }

    /** Those who sign. The first is also the origin. */
    final class Signers {
        private final List<Long> signers;
        private final long origin;

        private Signers(List<Long> signers, long origin) {
            this.signers = signers;
            this.origin = origin;
        }

        Signers as(long otherOrigin) {
            return new Signers(signers, otherOrigin);
        }

        Transaction sign(Operation... operations) {
            return fixture.transaction(fixture.idAt(now()), origin, signers, List.of(operations));
        }

        /** A refusal must leave everything as it was. */
        Outcome run(Operation... operations) {
            StateSummary before = ledger.head().state();
            Outcome outcome = Market.this.run(sign(operations)).getFirst();
            if (outcome != Outcome.SETTLED && entries().isEmpty()) {
                assertThat(ledger.head().state().registerRoot()).isEqualTo(before.registerRoot());
            }
            return outcome;
        }

        void settle(Operation... operations) {
            assertThat(run(operations)).isEqualTo(Outcome.SETTLED);
        }

        HoldId place(PlaceHold terms) {
            settle(terms);
            return HoldId.of(last.results().get(0).key(), 0);
        }
    }

    public static Keyring keys(int threshold, long... signers) {
        return new Keyring(
                threshold, LongStream.of(signers).mapToObj(Fixture::keyOf).toList());
    }

    /** With the key of its own number. */
    static OpenAccount open(long number, AssetId asset) {
        return new OpenAccount(number, asset, keys(1, number));
    }

    static SetStatus freeze(long number) {
        return new SetStatus(number, AccountStatus.FROZEN);
    }

    static SetStatus thaw(long number) {
        return new SetStatus(number, AccountStatus.OPEN);
    }

    static SetStatus close(long number) {
        return new SetStatus(number, AccountStatus.CLOSED);
    }

    Signers by(long... signers) {
        long first = signers[0];
        return new Signers(
                LongStream.of(signers).boxed().toList(), first < 0 ? Origins.ofMember((int) (-1 - first)) : first);
    }

    List<Outcome> run(Transaction... transactions) {
        return runAt(now() + 1, List.of(transactions));
    }

    List<Outcome> runAt(long timeMillis, List<Transaction> transactions) {
        last = runBlock(timeMillis, transactions);
        return Fixture.resultsOf(last).stream().map(Result::outcome).toList();
    }

    Ledger ledger() {
        return ledger;
    }

    long now() {
        return ledger.head().timeMillis();
    }

    /** Of the last block. */
    List<Entry> entries() {
        return Fixture.entriesOf(last);
    }

    List<Result> results() {
        return Fixture.resultsOf(last);
    }

    Account account(long number) {
        return (Account) Objects.requireNonNull(ledger.register().get(new RecordKey.OfAccount(number)));
    }

    @Nullable
    Hold hold(HoldId id) {
        return (Hold) ledger.register().get(new RecordKey.OfHold(id));
    }

    MemberBook book(int member) {
        return ledger.register().get(new RecordKey.OfBook(member)) instanceof MemberBook book
                ? book
                : MemberBook.empty(member);
    }

    private ExecutedBlock runBlock(long timeMillis, List<Transaction> transactions) {
        ExecutedBlock block = ledger.apply(Fixture.after(ledger.head().header(), timeMillis), transactions);
        auditor.check(ledger, block);
        return block;
    }
}
