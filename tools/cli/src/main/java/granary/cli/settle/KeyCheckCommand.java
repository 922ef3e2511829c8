package granary.cli.settle;

import granary.cli.folder.KeyNames;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.custody.KeyFiles;
import granary.custody.StoredKey;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code key check} command has keys sign a test message, and can measure their signing rate. */
@Command(name = "check", description = "Have keys sign a test message, to see that they can, and how fast.")
final class KeyCheckCommand extends BaseCommand implements Callable<Integer> {
    private static final int MAX_CALLERS = 256;

    @Parameters(paramLabel = "KEY", description = "A name or a file (default: all of the folder's).")
    List<String> keys = new ArrayList<>();

    @Option(names = "--seconds", paramLabel = "S", description = "Go on signing for so long, and count (default: 0).")
    int seconds;

    @Option(names = "--callers", paramLabel = "N", description = "How many ask for signatures at once (default: 1).")
    int callers = 1;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (callers < 1 || callers > MAX_CALLERS) {
            throw new SetupException("--callers is from 1 to " + MAX_CALLERS);
        }
        List<Path> files = keys.isEmpty()
                ? KeyNames.filesIn(common.dir())
                : keys.stream().map(new KeyNames(common)::fileOf).toList();
        var checked = new ArrayList<Map<String, Object>>();
        var table = new TextTable().row("FILE", "KEPT IN", "SIGNS");
        for (Path file : files) {
            StoredKey key = KeyFiles.read(file);
            key.check();
            var json = new LinkedHashMap<String, Object>();
            json.put("file", file.toString());
            json.put("key", key.publicKey().toString());
            json.put("kept_in", key.storageDescription());
            String verdict = "yes";
            if (seconds > 0) {
                long rate = signaturesPerSecond(key);
                json.put("signatures_per_second", rate);
                verdict = "%,d times a second".formatted(rate);
            }
            checked.add(json);
            table.row(file, key.storageDescription(), verdict);
        }
        common.print(Map.of("keys", checked), files.isEmpty() ? "The folder has no keys." : table.toString());
        return ExitCode.DONE;
    }

    private long signaturesPerSecond(StoredKey key) throws InterruptedException, ExecutionException {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        Callable<Long> caller = () -> {
            long made = 0;
            for (; System.nanoTime() - endNanos < 0; made++) {
                key.check();
            }
            return made;
        };
        long total = 0;
        try (var threads = Executors.newFixedThreadPool(callers)) {
            for (Future<Long> made : threads.invokeAll(Collections.nCopies(callers, caller))) {
                total += made.get();
            }
        }
        return total / seconds;
    }
}
