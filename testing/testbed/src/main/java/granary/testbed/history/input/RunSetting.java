package granary.testbed.history.input;

import granary.localnet.NetworkPlan;
import granary.protocol.register.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * {@code run.json}, and the balances at both ends of the run.
 *
 * @param accounts how many founding accounts there are
 * @param opened the other accounts that there were at the start, in order
 * @param machines how many played the members, which were dealt to them in turn
 * @param skewMicros the most by which the clocks of two of them differed
 * @param closing empty if the final balances could not be read
 */
public record RunSetting(
        int accounts,
        List<Long> opened,
        int members,
        int machines,
        long skewMicros,
        Snapshot opening,
        Optional<Snapshot> closing,
        String closingRoot,
        long idWindowMicros,
        long endMicros,
        Map<String, Integer> layerSizes,
        List<Fault> faults,
        boolean hasSideLoad) {

    /** The ledger after one block. The balances are by {@link #slot}. */
    @SuppressWarnings("ArrayRecordComponent")
    public // Millions of balances, never compared as a whole.
    record Snapshot(long height, long timeMillis, long[] balances, RegisterSnapshot register) {}

    /** It held all of its nodes from {@code struckMicros} until {@code releasedMicros}. */
    public record Fault(String action, List<String> nodes, long struckMicros, long releasedMicros) {
        public boolean isLie() {
            return action.startsWith("lie:");
        }

        public boolean falsifiesRoots() {
            return action.matches("lie:false-root([/@].+)?");
        }
    }

    public static RunSetting of(Path folder) throws IOException {
        Path file = folder.resolve("run.json");
        try {
            return of(JsonMapper.shared().readTree(Files.readString(file)), folder);
        } catch (JacksonException e) {
            throw new IOException(file + ": " + e.getOriginalMessage(), e);
        }
    }

    /** Where an account that was there at the start lies in an array of balances. Negative for any other. */
    public int slot(long account) {
        if (account >= 0 && account < accounts) {
            return (int) account;
        }
        int index = Collections.binarySearch(opened, account);
        return index < 0 ? -1 : accounts + index;
    }

    public long accountAt(int slot) {
        return slot < accounts ? slot : opened.get(slot - accounts);
    }

    public boolean exists(long account) {
        return slot(account) >= 0;
    }

    /** Whether it is for the trades' replay, and not the plain transfers', to say what this account holds. */
    public boolean isTraded(long account) {
        return !exists(account)
                || (hasSideLoad && !opening.register().asset(account).equals(NetworkPlan.DEMO_ASSET.asset()));
    }

    private static RunSetting of(JsonNode run, Path folder) throws IOException {
        int accounts = run.required("accounts").asInt();
        RegisterSnapshot first = RegisterSnapshot.in(folder.resolve("start-register.csv"));
        List<Long> opened = first.all(Account.class)
                .map(Account::number)
                .filter(number -> number >= accounts)
                .sorted()
                .toList();
        Optional<Snapshot> closing = Optional.empty();
        if (run.hasNonNull("balances_height")) {
            long height = run.required("balances_height").asLong();
            RegisterSnapshot last = RegisterSnapshot.in(folder.resolve("register.csv"));
            long[] balances = withOpened(balances(folder.resolve("balances.csv"), accounts), opened, last);
            closing = Optional.of(
                    new Snapshot(height, run.path("balances_time_ms").asLong(0), balances, last));
        }
        return new RunSetting(
                accounts,
                opened,
                run.required("members").asInt(),
                run.path("load_machines").asInt(1),
                run.path("clock_skew_us").asLong(0),
                new Snapshot(
                        run.required("start_height").asLong(),
                        0,
                        withOpened(startingBalances(run, folder, accounts), opened, first),
                        first),
                closing,
                run.path("balances_state_root").asString(""),
                1000 * run.required("id_window_ms").asLong(),
                run.required("end_us").asLong(),
                run.required("committees")
                        .propertyStream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, layer -> layer.getValue().asInt())),
                run.required("faults").valueStream().map(RunSetting::fault).toList(),
                Files.exists(folder.resolve(SideRecord.SETTING)));
    }

    private static long[] withOpened(long[] founding, List<Long> opened, RegisterSnapshot register) {
        return LongStream.concat(
                        Arrays.stream(founding),
                        opened.stream()
                                .mapToLong(number -> register.account(number)
                                        .map(Account::balance)
                                        .orElse(-1L)))
                .toArray();
    }

    private static Fault fault(JsonNode fault) {
        return new Fault(
                fault.required("action").asString(),
                fault.required("nodes").valueStream().map(JsonNode::asString).toList(),
                fault.required("struck_us").asLong(),
                fault.required("released_us").asLong());
    }

    private static long[] startingBalances(JsonNode run, Path folder, int accounts) throws IOException {
        if (run.hasNonNull("start_balances")) {
            return balances(folder.resolve(run.required("start_balances").asString()), accounts);
        }
        long[] balances = new long[accounts];
        Arrays.fill(balances, run.required("opening_balance").asLong());
        return balances;
    }

    private static long[] balances(Path file, int accounts) throws IOException {
        var table = new RecordTable(file, "account,balance");
        if (table.countRows() != accounts) {
            throw new IOException(file + " must list " + accounts + " accounts");
        }
        long[] balances = new long[accounts];
        table.forEachRow(line -> {
            if (line.number(0) != line.row()) {
                throw new IllegalArgumentException("expected account " + line.row());
            }
            balances[line.row()] = line.number(1);
        });
        return balances;
    }
}
