/** Reads a TOML file of settings, and says where it is wrong. */
@NullMarked
package granary.files.settings;

import org.jspecify.annotations.NullMarked;
