package granary.testbed.bench.report;

import granary.client.answer.WholeStateReading;
import granary.localnet.NetworkPlan;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.Account;
import granary.protocol.register.IssuerFlags;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Attestation;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.SignedRoots;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.measure.Usage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongFunction;

/** All that one run saw. */
public record RunRecord(
        Genesis genesis,
        NetworkPlan plan,
        int transactionBytes,
        Machines machines,
        Start start,
        Measured measured,
        End end) {
    /** The machines that played the members, and the most by which any two of their clocks differed. */
    public record Machines(int count, long skewMicros) {
        public static final Machines ONE = new Machines(1, 0);
    }

    /** The balance of each of the load's accounts, and every record that says more than that, as proven under the seal of this attestation. */
    @SuppressWarnings("ArrayRecordComponent") // Millions of balances, never compared as a whole.
    public record Balances(Attestation sealed, long[] byAccount, List<Filing> register) {
        /** An account that the start listed is listed at the end too. The keys are those that the load signs with. */
        public static Balances of(WholeStateReading all, int accounts, LongFunction<PublicKey> keys, Set<Long> listed) {
            var balances = new long[accounts];
            Arrays.fill(balances, -1);
            var register = new ArrayList<Filing>();
            for (RegisterRecord record : all.records()) {
                if (record instanceof Account account && account.number() < accounts) {
                    balances[(int) account.number()] = account.balance();
                    if (isPlain(account, keys) && !listed.contains(account.number())) {
                        continue;
                    }
                }
                register.add(Filing.of(record, keys));
            }
            return new Balances(all.seal().attestation(), balances, register);
        }

        /** Whether the account is as the load's accounts are opened, but for its balance and its entries. */
        public static boolean isPlain(Account account, LongFunction<PublicKey> keys) {
            return account.asset().equals(NetworkPlan.DEMO_ASSET.asset())
                    && account.status() == AccountStatus.OPEN
                    && account.issuerFlags().equals(IssuerFlags.NONE)
                    && !account.issuer()
                    && account.held() == 0
                    && account.keys().equals(Keyring.of(keys.apply(account.number())));
        }

        public long height() {
            return sealed.height();
        }
    }

    /** A record of the register in hex and, if it is an account, the key with which the load would sign for it. */
    public record Filing(String record, String benchKey) {
        static Filing of(RegisterRecord record, LongFunction<PublicKey> keys) {
            byte[] key = record instanceof Account account
                    ? keys.apply(account.number()).encode()
                    : new byte[0];
            return new Filing(
                    HexFormat.of().formatHex(record.encode()), HexFormat.of().formatHex(key));
        }
    }

    /** The ledger at time 0. Its balances are absent if each account has its opening balance. */
    public record Start(long height, Optional<Balances> balances) {
        /** Each machine read the balances before its own warm-up, so the oldest reading comes before them all. */
        public static Start earliestOf(List<Start> shares) {
            return new Start(
                    shares.stream().mapToLong(Start::height).min().orElseThrow(),
                    shares.stream()
                            .map(share -> share.balances().orElseThrow())
                            .min(Comparator.comparingLong(Balances::height)));
        }

        /** Between two heights another share's warm-up may have moved money, but cannot have made any. */
        public static boolean agree(List<Start> shares) {
            List<Balances> readings =
                    shares.stream().map(share -> share.balances().orElseThrow()).toList();
            return readings.stream()
                    .allMatch(one -> readings.stream()
                            .allMatch(other -> one.height() == other.height()
                                    ? Arrays.equals(one.byAccount(), other.byAccount())
                                    : Arrays.stream(one.byAccount()).sum()
                                            == Arrays.stream(other.byAccount()).sum()));
        }
    }

    /** From time 0 to the last outcome. */
    public record Measured(
            long loadMicros,
            TransferLog transfers,
            Optional<TransferLog> trades,
            List<ReadRecord> reads,
            Usage usage,
            long signatures,
            double meanSigningMillis) {

        public long endMicros() {
            return (long) (usage.seconds() * 1e6);
        }
    }

    /**
     * After the last fault, and the recovery from it.
     *
     * @param balances empty if they could not be read
     * @param usage from time 0 until now, since a lie may be told or caught after the last outcome
     * @param sideLoad how often each thing happened in it; empty if there was none
     */
    public record End(
            List<ExecutedFault> faults,
            List<NodeId> notReady,
            Optional<Balances> balances,
            List<SignedRoots.Root> roots,
            Usage usage,
            SortedMap<String, Long> sideLoad) {}
}
