package granary.gateway.api;

import granary.client.trade.ProofBundle;
import granary.gateway.keys.KeyOutcome;
import granary.protocol.genesis.AccountNumbering;
import granary.protocol.state.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives different numbers to requests that ask for a member's next account at the same time. The ledger's next number
 * does not count the openings that are still on their way. This class is thread-safe.
 */
final class AccountNumbers {
    private static final int SKIP_BITS_PER_TRY = 4;
    private static final int MAX_SKIP_BITS = 12;

    private final Set<Long> reserved = new HashSet<>();

    /** By member. A request may have read the ledger's next number before another's opening settled. */
    private final Map<Integer, Long> highestOpened = new HashMap<>();

    /** The numbers of one request. Closing gives back those that it has not used. */
    final class Reservation implements AutoCloseable {
        private final Map<Long, Integer> memberByNumber = new HashMap<>();
        private int tries;

        /**
         * Returns the operations with a number in place of each opening's member. Mistakes are left for their reader.
         * From the third try on some numbers are skipped at random, or a busier gateway could be first every time.
         *
         * @param isTaken tells of a number that any gateway has chosen for good, and may not have opened yet
         */
        JsonNode fillIn(JsonNode operations, ProofBundle proofBundle, LongPredicate isTaken) {
            close();
            int skipped = ThreadLocalRandom.current()
                    .nextInt(1 << Math.min(MAX_SKIP_BITS, SKIP_BITS_PER_TRY * Math.max(0, tries++ - 1)));
            AccountNumbering numbering = proofBundle.epoch().numbering();
            Set<Long> named = operations
                    .valueStream()
                    .filter(AccountNumbers::isOpening)
                    .map(opening -> opening.path("account").asLong(-1))
                    .collect(Collectors.toSet());
            JsonNode filled = operations.deepCopy();
            for (JsonNode item : filled) {
                int member = item.path("member").isInt() ? item.get("member").intValue() : -1;
                if (isOpening(item) && !item.has("account") && member >= 0 && member < numbering.members()) {
                    long number = reserve(
                            member,
                            proofBundle.nextAccount(member) + (long) skipped * numbering.stepOf(member),
                            numbering,
                            isTaken.or(named::contains));
                    memberByNumber.put(number, member);
                    ((ObjectNode) item).put("account", number).remove("member");
                }
            }
            return filled;
        }

        Set<Long> chosen() {
            return Set.copyOf(memberByNumber.keySet());
        }

        /** Keeps the numbers from other requests if this one's own transaction has settled, or may yet. */
        void endAs(KeyOutcome outcome) {
            if (outcome instanceof KeyOutcome.Unknown
                    || (outcome instanceof KeyOutcome.Ran ran
                            && ran.own().isPresent()
                            && ran.outcome() == Outcome.SETTLED)) {
                use();
            }
        }

        private void use() {
            synchronized (AccountNumbers.this) {
                memberByNumber.forEach((number, member) -> highestOpened.merge(member, number, Math::max));
            }
        }

        @Override
        public void close() {
            synchronized (AccountNumbers.this) {
                reserved.removeAll(memberByNumber.keySet());
            }
            memberByNumber.clear();
        }
    }

    Reservation reservation() {
        return new Reservation();
    }

    private synchronized long reserve(int member, long lowest, AccountNumbering numbering, LongPredicate isTaken) {
        long number = numbering.nextAfter(member, Math.max(lowest - 1, highestOpened.getOrDefault(member, -1L)));
        while (reserved.contains(number) || isTaken.test(number)) {
            number = numbering.nextAfter(member, number);
        }
        reserved.add(number);
        return number;
    }

    static boolean isOpening(JsonNode operation) {
        return operation.path("type").asString("").equals("open-account");
    }
}
