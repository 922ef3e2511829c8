package granary.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.Samples;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Timing;
import granary.protocol.register.OpeningAccounts.Opening;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.DefineAsset;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpeningAccountsTest {
    private static final AssetId DOLLARS = new AssetId(0, "USD");
    private static final Goods CENTS = new Goods.Currency("US dollar", 2);
    private static final List<DefineAsset> ASSETS = List.of(new DefineAsset(DOLLARS, CENTS, 0));
    private static final Keyring KEYS = Keyring.of(Samples.payer(0).publicKey());

    @Test
    void theyBecomeRecordsInRisingOrderOfKey() {
        var oats = new AssetId(1, "OATS");
        OpeningAccounts accounts = OpeningAccounts.of(
                List.of(new DefineAsset(oats, CENTS, 7), ASSETS.getFirst()),
                Stream.of(dollars(0, Long.MAX_VALUE), dollars(7, Long.MAX_VALUE), dollars(1_000_000, 2)));

        assertThat(records(accounts, accounts.pin()))
                .isSortedAccordingTo(Comparator.comparing(RegisterRecord::key))
                .containsExactly(
                        new Account(0, 0, DOLLARS, AccountStatus.OPEN, true, KEYS, Long.MAX_VALUE, 0, Hash.ZERO),
                        new Account(7, 1, DOLLARS, AccountStatus.OPEN, true, KEYS, Long.MAX_VALUE, 0, Hash.ZERO),
                        new Account(1_000_000, 0, DOLLARS, AccountStatus.OPEN, false, KEYS, 2, 0, Hash.ZERO),
                        new Asset(DOLLARS, CENTS, 0, BigInteger.TWO.pow(64)),
                        new Asset(oats, CENTS, 7, BigInteger.ZERO),
                        new MemberBook(0, 0, 2, 0, 1_000_000),
                        new MemberBook(1, 0, 1, 0, 7),
                        new Catalogue(0, List.of(DOLLARS)),
                        new Catalogue(1, List.of(oats)));
    }

    @Test
    void aStateThatNoTransactionsCouldReachIsRefused() {
        assertRefused("do not rise", ASSETS, 0, 2, 2);
        assertRefused("do not rise", ASSETS, 2, 0);
        assertRefused("out of range", ASSETS, 0, 1L << 53);
        assertRefused("not founded", List.of(), 0);
        assertRefused("repeat", List.of(ASSETS.getFirst(), ASSETS.getFirst()), 0);
        assertRefused("not a founding account of that member", ASSETS, 2);
        assertRefused("not a founding account of that member", List.of(new DefineAsset(DOLLARS, CENTS, 1)), 1);
        assertRefused("no powers in that version", List.of(new DefineAsset(DOLLARS, CENTS, 0, IssuerPowers.FREEZE)), 0);
        assertRefused("more founding accounts than its capacity", ASSETS, 0, 2, 4);
        assertThatThrownBy(() -> dollars(0, -1)).hasMessageContaining("negative");
    }

    @Test
    void theirLeavesAreThoseOfTheirRecords() {
        var oats = new AssetId(1, "OATS");
        var two = new Keyring(
                1, List.of(Samples.payer(0).publicKey(), Samples.payer(1).publicKey()));
        for (Keyring second : List.of(KEYS, two)) {
            OpeningAccounts accounts = OpeningAccounts.of(
                    List.of(new DefineAsset(oats, CENTS, 7), new DefineAsset(DOLLARS, CENTS, 1_000_000)),
                    Stream.of(
                            dollars(2, Long.MAX_VALUE),
                            new Opening(3, oats, second, 9),
                            dollars(7, 1),
                            dollars(1_000_000, 2)));
            var records = new OpeningRecords(genesis(accounts.pin()), accounts);
            var expected = new LayoutWriter().raw(new byte[3]);
            var expectedEnds = new int[records.size()];
            for (int index = 0; index < records.size(); index++) {
                expected.put(new RegisterLeaf(
                        records.get((index + 1) % records.size()).key(), records.get(index)));
                expectedEnds[index] = expected.length();
            }

            var ends = new int[records.size()];
            assertThat(records.leaves(0, records.size(), 3, ends)).isEqualTo(expected.toArray());
            assertThat(ends).isEqualTo(expectedEnds);
        }
    }

    @Test
    void aFileThatIsMiscountedOrCutShortIsRefused() {
        OpeningAccounts accounts = OpeningAccounts.of(ASSETS, Stream.of(dollars(0, 5)));
        byte[] packed = accounts.packed().array();
        var cut = new OpeningAccounts(Bytes.wrap(Arrays.copyOf(packed, packed.length - 1)));

        assertThatThrownBy(() -> records(
                        accounts, new OpeningAccountsDigest(2, accounts.pin().hash())))
                .hasMessageContaining("miscounts");
        assertThatThrownBy(() -> records(cut, accounts.pin())).isInstanceOf(MalformedException.class);
    }

    private static void assertRefused(String problem, List<DefineAsset> assets, long... numbers) {
        assertThatThrownBy(() -> records(
                        OpeningAccounts.of(assets, LongStream.of(numbers).mapToObj(number -> dollars(number, 1))),
                        new OpeningAccountsDigest(numbers.length, Hash.ZERO)))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(problem);
    }

    private static Opening dollars(long number, long balance) {
        return new Opening(number, DOLLARS, KEYS, balance);
    }

    private static List<RegisterRecord> records(OpeningAccounts accounts, OpeningAccountsDigest pin) {
        var records = new ArrayList<RegisterRecord>();
        accounts.forEachRecord(genesis(pin), records::add);
        return records;
    }

    /** A network of version 2 with two members, which may have two accounts each. */
    private static Genesis genesis(OpeningAccountsDigest pin) {
        Genesis sample = Samples.GENESIS;
        return new Genesis(
                        "two members",
                        0,
                        Timing.STANDARD,
                        Capacity.standard(2, 6).withLimits(new RecordLimits(2, 1)),
                        List.of(
                                sample.members().getFirst(),
                                new Member("Mill", Samples.key("member:1").publicKey())),
                        List.of(sample.ordering(), sample.storage(), sample.execution()),
                        pin)
                .atVersion(2);
    }
}
