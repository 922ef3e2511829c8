package granary.cli.operate;

import granary.cli.folder.ProtectionOptions;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.custody.KeyFiles;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Makes a key in a file, and prints its public half. Its subclasses say what the key is for. */
abstract class NewKeyCommand extends BaseCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Where the private key goes.")
    Path file;

    @Mixin
    ProtectionOptions protection;

    @Override
    public Integer call() {
        String key = KeyFiles.create(file, protection.chosen()).publicKey().toString();
        common.print(Map.of("key", key), key);
        return ExitCode.DONE;
    }
}
