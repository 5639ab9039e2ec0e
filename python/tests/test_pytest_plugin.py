def test_a_test_fails_with_its_witness_unless_verdicts_are_as_expected(pytester):
    pytester.makefile(".toml", tokens="[two]\nquery = 'possibly all(p.token for p in procs)'")
    pytester.makepyfile(
        """
        import pytest

        @pytest.mark.cutcheck(suite="tokens.toml")
        @pytest.mark.parametrize("told", [True, False])
        def test_hand_over(run_log, told):
            id = run_log.process("a", token=True).send("b", set={"token": False})
            run_log.process("b").event(receive=[id] if told else [], set={"token": True})

        @pytest.mark.cutcheck('possibly proc("a").role == "kepper"')
        def test_typo(run_log):
            run_log.process("a", role="keeper")

        @pytest.mark.cutcheck("possibly true")
        def test_without_the_fixture():
            pass
        """
    )
    result = pytester.runpytest()
    result.assert_outcomes(passed=1, failed=3)
    result.stdout.fnmatch_lines(
        ["*test_hand_over?False?*", "*witness: a=0 b=1*", "page: file://*.html", '*warning*"kepper"*']
    )
