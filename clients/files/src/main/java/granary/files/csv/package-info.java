/**
 * The one reader of the CSV files that people write: payments, accounts, assets and IBANs. A file as a spreadsheet saves it
 * reads as a clean one does. Whatever can be read in two ways is refused, with its line and its fix.
 */
@NullMarked
package granary.files.csv;

import org.jspecify.annotations.NullMarked;
