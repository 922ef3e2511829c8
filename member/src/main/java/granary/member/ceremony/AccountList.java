package granary.member.ceremony;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A member's opening accounts, as CSV: a balance and the holder's public key, or no key if the member signs for it. */
final class AccountList {
    private static final String HEADER = "balance,key";
    private static final String BYTE_ORDER_MARK = "\ufeff";

    private AccountList() {}

    static List<Description.Account> read(Path file, PublicKey membersOwn) {
        List<String> lines = linesOf(file);
        if (lines.isEmpty()
                || !lines.getFirst().replace(BYTE_ORDER_MARK, "").strip().equals(HEADER)) {
            throw new SetupException(file + ", line 1: the first line must be " + HEADER);
        }
        var accounts = new ArrayList<Description.Account>();
        for (int line = 2; line <= lines.size(); line++) {
            try {
                if (!lines.get(line - 1).isBlank()) {
                    accounts.add(account(lines.get(line - 1), membersOwn));
                }
            } catch (MalformedException e) {
                throw new SetupException(file + ", line " + line + ": " + e.getMessage(), e);
            }
        }
        return accounts;
    }

    /** The comma is required, and the key is checked for length, so that "1,000" cannot open an account with 1. */
    private static Description.Account account(String line, PublicKey membersOwn) {
        String[] fields = line.strip().split(",", -1);
        MalformedException.require(
                fields.length == 2 && fields[0].matches("\\d+"),
                "write a whole number of minor units, a comma, and a public key or nothing");
        MalformedException.require(fields[0].length() <= 18, "the balance is too large: it may have 18 digits");
        return new Description.Account(
                fields[1].isEmpty() ? membersOwn : PublicFiles.key(fields[1]), Long.parseLong(fields[0]));
    }

    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (NoSuchFileException e) {
            throw new SetupException("there is no file " + file, e);
        } catch (CharacterCodingException e) {
            throw new SetupException(file + " is not UTF-8 text. Save it as \"CSV UTF-8\"", e);
        } catch (IOException e) {
            throw new SetupException("cannot read " + file + ": " + e, e);
        }
    }
}
