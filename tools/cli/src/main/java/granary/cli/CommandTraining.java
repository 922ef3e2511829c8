package granary.cli;

import granary.cli.terminal.UserFiles;
import granary.localnet.ClassCacheTraining;
import granary.localnet.CommandCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The training run for the commands' class cache: the usual commands, on a small network in this process. */
final class CommandTraining {
    private CommandTraining() {}

    /** The only argument is a folder to create. */
    public static void main(String[] args) throws IllegalAccessException {
        Path dir = Path.of(args[0]);
        Path payments = dir.resolve("payments.csv");
        ClassCacheTraining.twice(dir, _ -> {
            UserFiles.writeOrFail(payments, "from,to,amount,asset\n0,1,5,UNIT@0\n");
            run(dir, "transfer", "--from", "0", "--to", "1", "--amount", "5", "--receipt", dir + "/receipt.json");
            run(dir, "balance", "0", "--json");
            run(dir, "pay", payments.toString());
            run(dir, "verify", dir + "/receipt.json", "--genesis", dir + "/genesis.json");
        });
    }

    /** Only the launcher's processes have a folder for the cache. Without a cache, commands merely start later. */
    static void runUnlessCached() {
        String jvmFiles = System.getProperty("granary.jvm.files");
        if (jvmFiles != null) {
            try {
                CommandCache.makeIfMissing(Path.of(jvmFiles), CommandTraining.class);
            } catch (IOException e) {
                System.err.println("granary: commands will start more slowly: " + e);
            }
        }
    }

    private static void run(Path dir, String... words) {
        Preloading.startFor(words[0]);
        String[] all = Stream.concat(Stream.of(words), Stream.of("--dir", dir.toString()))
                .toArray(String[]::new);
        if (Granary.commandLineFor(words[0]).execute(all) != 0) {
            throw new IllegalStateException(List.of(words) + " failed");
        }
    }
}
