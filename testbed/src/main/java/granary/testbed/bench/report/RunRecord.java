package granary.testbed.bench.report;

import granary.client.WholeState;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.Account;
import granary.protocol.state.Attestation;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.SignedRoots;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.measure.Usage;
import granary.testbed.local.NetworkPlan;
import java.util.List;
import java.util.Optional;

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

    /** Every founding account's balance, as proven under the seal of this attestation. */
    @SuppressWarnings("ArrayRecordComponent") // Millions of balances, never compared as a whole.
    public record Balances(Attestation sealed, long[] byAccount) {
        public static Balances of(WholeState all) {
            return new Balances(
                    all.seal().attestation(),
                    all.accounts()
                            .limit(all.rows().size())
                            .mapToLong(Account::balance)
                            .toArray());
        }

        public long height() {
            return sealed.height();
        }
    }

    /** The ledger at time 0. Its balances are by account, and absent if each account has its opening balance. */
    public record Start(long height, Optional<long[]> balances) {}

    /** From time 0 to the last outcome. */
    public record Measured(
            long loadMicros,
            TransferLog transfers,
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
     */
    public record End(
            List<ExecutedFault> faults,
            List<NodeId> notReady,
            Optional<Balances> balances,
            List<SignedRoots.Root> roots,
            Usage usage) {}
}
