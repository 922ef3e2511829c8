package granary.cli.folder;

import granary.cli.terminal.CommonOptions;
import granary.client.trade.PublicKeyCheck;
import granary.custody.KeyFiles;
import granary.custody.KeyFolder;
import granary.member.ceremony.MemberFolder;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Resolves a key that the command line gives by its name, by its file or in hexadecimal. */
public record KeyNames(KeyFolder folder) {
    public KeyNames(CommonOptions common) {
        this(new KeyFolder(common.dir()));
    }

    /** Each word is the name of a key in the folder, or else a key file. */
    public List<Signer> signers(List<String> words) {
        return words.stream().map(this::signer).toList();
    }

    /** Each word is a key's name, a key file, or somebody else's public key in hexadecimal. */
    public List<PublicKey> publicKeys(List<String> words) {
        return words.stream()
                .map(word -> word.matches("\\p{XDigit}{64}")
                        ? typed(word)
                        : signer(word).publicKey())
                .toList();
    }

    /** Returns the key in hexadecimal, with its name if it is one of the folder's. */
    public String describe(PublicKey key) {
        return folder.all().entrySet().stream()
                .filter(named -> named.getValue().publicKey().equals(key))
                .map(named -> key + " (" + named.getKey() + ")")
                .findFirst()
                .orElse(key.toString());
    }

    private static PublicKey typed(String hexadecimal) {
        return PublicKeyCheck.require(PublicKey.of(HexFormat.of().parseHex(hexadecimal)));
    }

    public Path fileOf(String word) {
        boolean named = KeyFolder.isName(word) && (Files.exists(folder.fileOf(word)) || Files.notExists(Path.of(word)));
        return named ? folder.fileOf(word) : Path.of(word);
    }

    /** Lists the member's two key files, if this is a member's folder, and then those of the named keys. */
    public static List<Path> filesIn(Path dir) {
        var named = new KeyFolder(dir);
        List<Path> own = MemberFolder.exists(dir) ? MemberFolder.open(dir).keyFiles() : List.of();
        return Stream.concat(own.stream(), named.all().keySet().stream().map(named::fileOf))
                .toList();
    }

    private Signer signer(String word) {
        return KeyFiles.read(fileOf(word));
    }
}
