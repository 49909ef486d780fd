/**
 * Hands out the stored links as they stood at one watermark, page by page, and takes such pages in
 * again. The command line does the rest, so a backup needs no disk that the nodes share.
 */
package io.ringstream.admin.backup;
