package io.cutcheck.cli;
