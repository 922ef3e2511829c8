import { writeFile } from 'node:fs/promises';
import { BUNDLE, bundle } from './bundle.ts';

await writeFile(BUNDLE, await bundle());
