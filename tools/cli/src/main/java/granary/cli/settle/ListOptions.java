package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.protocol.list.ListPage;
import granary.protocol.list.Selection;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.runtime.SetupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The options of the commands that print a list, and the paging and printing that they share. */
final class ListOptions {
    static final String FOOTER = "%nThe list is proven complete: more than a third of the executors sign its keys."
            + "%nWith --all and --json, each page is one object on a line of its own.";

    private static final int USUAL_LIMIT = 1000;

    /** A list with a limit is held in memory until it is printed. */
    private static final int MAX_LIMIT = 100_000;

    /** How one kind of record is shown. Rows come a page at a time, so the columns cannot be fitted to them. */
    interface Rows {
        /** Returns the name of the list in JSON. */
        String name();

        String heading();

        String row(RegisterRecord record);

        void putInto(ObjectNode json, RegisterRecord record);
    }

    @Option(
            names = "--cursor",
            paramLabel = "FIRST",
            description = "Where to begin, as an earlier run printed it (default: the start).")
    private @Nullable String cursor;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after so many, at most 100000 (default: 1000).")
    private @Nullable Integer limit;

    // Gains the whole list, in little memory. Off because a list may have millions of rows. Turn it on to export one.
    // See
    // journal/lists.md.
    @Option(names = "--all", description = "Go on to the end. The timeout is for each page.")
    private boolean all;

    @Mixin
    TimeoutOption timeout;

    int print(CommonOptions common, ClientSession session, Selection selection, Rows rows) {
        if (limit != null && (all || limit < 1 || limit > MAX_LIMIT)) {
            throw new SetupException("give either --all, or a --limit of 1 to " + MAX_LIMIT);
        }
        Optional<RecordKey> next = Optional.of(cursor == null ? selection.start() : selection.cursor(cursor));
        long most = all ? Long.MAX_VALUE : Objects.requireNonNullElse(limit, USUAL_LIMIT);
        var unprinted = new ArrayList<RegisterRecord>();
        for (long count = 0; next.isPresent() && count < most && !System.out.checkError(); ) {
            RecordKey from = next.get();
            int wanted = (int) Math.min(ListPage.FULL, most - count);
            ListPage page =
                    session.proven(timeout.deadline(), (client, left) -> client.list(selection, from, wanted, left));
            List<RegisterRecord> records = page.records();
            unprinted.addAll(records);
            count += records.size();
            next = page.next();
            boolean ends = next.isEmpty() || count == most;
            if (all || ends) {
                if (common.json()) {
                    common.print(toJson(rows, unprinted, page), "");
                } else {
                    common.printVerbatim((count == unprinted.size() && count > 0 ? rows.heading() : "")
                            + unprinted.stream().map(rows::row).collect(Collectors.joining())
                            + (ends ? ending(count, page) : ""));
                }
                unprinted.clear();
            }
        }
        return ExitCode.DONE;
    }

    private static ObjectNode toJson(Rows rows, List<RegisterRecord> records, ListPage last) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("next_cursor", last.nextCursor().orElse(null))
                .put("has_more", last.next().isPresent())
                .put("proven_complete", true)
                .put("sealed_height", last.seal().height());
        ArrayNode items = json.putArray(rows.name());
        records.forEach(record -> rows.putInto(items.addObject(), record));
        return json;
    }

    private static String ending(long count, ListPage last) {
        return "%,d by height %d, and none is missing. %s%n"
                .formatted(
                        count,
                        last.seal().height(),
                        last.nextCursor()
                                .map(next -> "Go on with --cursor " + next)
                                .orElse("That is all."));
    }
}
