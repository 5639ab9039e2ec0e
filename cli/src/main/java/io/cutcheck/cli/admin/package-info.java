/** The operator's commands: founding, draining, backups, tokens and hooks. */
package io.cutcheck.cli.admin;
