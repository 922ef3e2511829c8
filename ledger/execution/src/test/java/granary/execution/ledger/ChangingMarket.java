package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.Seal;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A real ledger in which a borrower has placed a lien. Then the asset is restricted, one account is frozen, another is rekeyed and the
 * lien is partly paid, so that proofs from before and from after disagree in all that can change.
 */
final class ChangingMarket {
    static final AssetId CASH = Market.CASH;
    static final long ISSUER = 1;
    static final long BORROWER = 6;
    static final long LENDER = 7;
    static final long FROZEN = 8;
    static final long REKEYED = 9;
    static final List<PublicKey> KEYS = Stream.of("member:0", "member:1", "bank", "borrower", "old", "new")
            .map(name -> TradeStory.key(name).publicKey())
            .toList();

    private static final OpeningAccounts OPENING = OpeningAccounts.of(
            List.of(new DefineAsset(Fixture.UNIT, Market.GOODS, 0)),
            Stream.of(0, 1).map(number -> new OpeningAccounts.Opening(number, Fixture.UNIT, keys("bank"), 1000)));

    static final Genesis GENESIS = genesis();
    static final HoldId LIEN = new HoldId(BORROWER, idOf(1), 0);

    final List<ExecutedBlock> blocks = new ArrayList<>();
    private final Ledger ledger = Ledger.open(GENESIS, OPENING, 1);

    /** Runs the history, and tells the watcher before and after the changes. */
    ChangingMarket(Consumer<ChangingMarket> watcher) {
        settle(
                ISSUER,
                idOf(0),
                new DefineAsset(CASH, Market.GOODS, ISSUER, IssuerPowers.CONSENT_AND_FREEZE),
                new Operation.SetRestricted(CASH, false),
                new OpenAccount(BORROWER, CASH, keys("borrower")),
                new OpenAccount(LENDER, CASH, keys("bank")),
                new OpenAccount(FROZEN, CASH, keys("borrower")),
                new OpenAccount(REKEYED, CASH, keys("old")),
                new Operation.Issue(CASH, LENDER, 900_000_000),
                new Operation.Transfer(LENDER, BORROWER, 400_000_000));
        settle(BORROWER, LIEN.id(), lien(BORROWER, 10_000_000));
        watcher.accept(this);
        settle(
                ISSUER,
                idOf(2),
                new Operation.SetRestricted(CASH, true),
                Market.freeze(FROZEN),
                new Operation.Rekey(REKEYED, keys("new")),
                new Operation.PostHold(LIEN, 7));
        watcher.accept(this);
    }

    static TransactionId idOf(int serial) {
        return new TransactionId(Fixture.START_MILLIS << 16 | 0x7000, 1L << 63 | serial);
    }

    static Keyring keys(String name) {
        return Keyring.of(TradeStory.key(name).publicKey());
    }

    /** The lender lends to the borrower, and anybody else to the lender. */
    static PlaceHold lien(long payer, long amount) {
        long payee = payer == LENDER ? BORROWER : LENDER;
        return new PlaceHold(payer, payee, amount, payee, payee, PlaceHold.NEVER);
    }

    static TransactionBody body(long origin, TransactionId id, List<PublicKey> signers, List<Operation> operations) {
        return new TransactionBody(
                TransactionBody.networkTag(GENESIS), id, origin, signers, operations, "", Bytes.EMPTY);
    }

    /** Runs the body at its id's time. The ledger leaves signatures to its caller, so every key that it names counts. */
    Outcome run(TransactionBody body) {
        long timeMillis = Math.max(ledger.head().timeMillis() + 1, body.id().timeMillis());
        blocks.add(ledger.apply(Fixture.after(ledger.head().header(), timeMillis), List.of(Fixture.unsigned(body))));
        return Fixture.resultsOf(blocks.getLast()).getFirst().outcome();
    }

    <T extends RegisterRecord> T record(Class<T> type, RecordKey key) {
        return type.cast(Objects.requireNonNull(ledger.register().get(key)));
    }

    Seal seal() {
        return TradeStory.seal(GENESIS, ledger.head());
    }

    List<RecordProof> proofs() {
        Seal seal = seal();
        return ledger.register()
                .records()
                .map(record -> new RecordProof(record.key(), ledger.register().prove(record.key()), seal))
                .toList();
    }

    private void settle(long origin, TransactionId id, Operation... operations) {
        assertThat(run(body(origin, id, KEYS, List.of(operations)))).isEqualTo(Outcome.SETTLED);
    }

    private static Genesis genesis() {
        Genesis sample = GenesisFile.read(TradeStory.VECTORS.resolve("genesis-3.json"));
        return new Genesis(
                        "changing market",
                        Fixture.START_MILLIS,
                        sample.timing(),
                        Capacity.standard(2, 4),
                        List.of(new Member("Cooperative", KEYS.get(0)), new Member("Bank", KEYS.get(1))),
                        Stream.of(Layer.values()).map(sample::committee).toList(),
                        OPENING.pin())
                .atVersion(3);
    }
}
